package endpoint_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/host/collective"
	"github.com/braid-net/braid/internal/host/endpoint"
	"github.com/braid-net/braid/internal/host/stream"
	"github.com/braid-net/braid/internal/host/transport"
	"github.com/braid-net/braid/internal/lab/badge"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/panel"
	"github.com/braid-net/braid/internal/proto/wire"
)

const (
	hop  = 10 * time.Millisecond
	port = 9
)

// overlay joins one endpoint at each site by flawless relays, in virtual time,
// and lets a test take any endpoint's place. Package sim has the faulty networks.
type overlay struct {
	t     testing.TB
	now   time.Time
	sites []*site
	// tamper, if set, may change each packet, which is then sealed afresh.
	tamper func(*wire.Packet)
	cut    mesh.SiteSet // those whose packets, in and out, are all lost
}

type site struct {
	*endpoint.Endpoint
	relay  *panel.Acceptor
	desk   *panel.Desk // only to sign its answers
	outbox []*wire.Frame
	status wire.Status
	last   map[mesh.Site]wire.Packet // sent to each other site
}

func (s *site) Send(f *wire.Frame) bool {
	s.outbox = append(s.outbox, f)
	return true
}

func newOverlay(t testing.TB, sites int) *overlay {
	o := &overlay{t: t, now: time.Unix(1e9, 0)}
	for i := range mesh.Site(sites) {
		o.sites = append(o.sites, o.start(i, sites, 1))
	}
	o.step()
	return o
}

// start returns a new process for a site.
func (o *overlay) start(i mesh.Site, sites int, life uint64) *site {
	s := &site{status: slices.Repeat(wire.Status{{Up: true, Rate: 1e9}}, sites), last: make(map[mesh.Site]wire.Packet)}
	s.Endpoint = endpoint.New(transport.Config{Self: mesh.Host{Site: i}, Hosts: slices.Repeat([]int{1}, sites),
		Relays: []uint8{0}, Multipath: true, Lend: true, Credentials: badge.Of(mesh.Host{Site: i}), Rand: rand.New(rand.NewPCG(life, uint64(i)))}, []string{"a", "b", "c"}[:sites], o.now)
	s.relay = panel.NewAcceptor(i, 0, &panel.Memory{}, rand.New(rand.NewPCG(0, uint64(i))))
	s.desk = panel.NewDesk(s.relay, badge.OfRelay(i, 0, 0), func() {})
	if int(i) < len(o.sites) {
		s.relay, s.desk = o.sites[i].relay, o.sites[i].desk
	}
	s.SetRelaysOfSites(slices.Repeat([][]uint8{{0}}, sites))
	s.Access.Attach(0, s)
	return s
}

// step carries every frame that has been sent.
func (o *overlay) step() {
	o.now = o.now.Add(hop)
	var frames []*wire.Frame
	for _, s := range o.sites {
		s.Flush(o.now)
		for _, f := range s.outbox {
			if f.Sites() > 1 && f.Class() != wire.Control {
				s.status[f.Site(1)].Released[f.Class()] += uint32(f.Size())
			}
		}
		frames, s.outbox = append(frames, s.outbox...), nil
	}
	for _, sent := range frames {
		f := &wire.Frame{B: sent.Bytes(nil)}
		if f.Validate() != nil {
			o.t.Fatalf("an endpoint sent a malformed frame: %x", f.B)
		}
		if f.Kind() == wire.KindPacket {
			o.carry(f.Clone())
		}
		if f.Kind() == wire.KindQuestion {
			o.answer(f)
		}
		sent.Release()
	}
	for _, s := range o.sites {
		s.FromRelay(o.now, 0, s.status.Frame())
		if !o.now.Before(s.Deadline()) {
			s.Tick(o.now)
		}
	}
}

// carry opens a packet as its destination would, for tamper, which therefore misses those for another process.
func (o *overlay) carry(f *wire.Frame) {
	from, to := f.Source().Site, f.Dest().Site
	p, _ := f.Peek()
	o.sites[from].last[to] = wire.Packet{From: p.From, To: p.To, Sealed: true}
	if o.tamper != nil && (!p.Sealed || o.sites[to].Keys.Decrypt(f)) {
		p, err := wire.Open(f)
		if err != nil {
			o.t.Fatal(err)
		}
		o.tamper(&p)
		defer f.Release()
		f = o.frame(from, to, p)
	}
	if !o.cut.Has(from) && !o.cut.Has(to) {
		o.deliver(f)
	}
}

func (o *overlay) answer(f *wire.Frame) {
	for !f.Arrived() {
		f.Advance()
	}
	q, err := panel.ReadQuestion(f)
	if err != nil {
		o.t.Fatal(err)
	}
	from, to := f.Source().Site, f.Dest().Site
	if from != to && (o.cut.Has(from) || o.cut.Has(to)) {
		return
	}
	encode, err := o.sites[to].desk.Admit(&q)
	if err != nil {
		o.t.Fatal(err)
	}
	back := encode(o.sites[to].relay.Answer(q.Question))
	for !back.Arrived() {
		back.Advance()
	}
	o.sites[from].FromRelay(o.now, 0, back)
}

func (o *overlay) frame(from, to mesh.Site, p wire.Packet) *wire.Frame {
	h := wire.Header{Route: []mesh.Site{from, to}}
	if !p.Sealed {
		return wire.Clear(h, p)
	}
	return wire.Seal(h, p, nil, o.sites[from].Keys.Next(mesh.Host{Site: to}))
}

func (o *overlay) deliver(f *wire.Frame) {
	f.Advance()
	o.sites[f.Dest().Site].FromRelay(o.now, 0, f)
}

// forge delivers a payload in the name of a site that has spoken to the other.
func (o *overlay) forge(from, to mesh.Site, typ transport.Type, payload []byte) {
	p := o.sites[from].last[to]
	p.Type, p.Payload = uint8(typ), payload
	o.deliver(o.frame(from, to, p))
}

// until steps until done, which it calls between steps.
func (o *overlay) until(limit time.Duration, what string, done func() bool) {
	o.t.Helper()
	for end := o.now.Add(limit); !done(); o.step() {
		if o.now.After(end) {
			o.t.Fatalf("%s took more than %v", what, limit)
		}
	}
}

func (o *overlay) listen(at mesh.Site) *stream.Listener {
	l, err := o.sites[at].Streams.Listen(port)
	if err != nil {
		o.t.Fatal(err)
	}
	return l
}

// connect opens a stream from site 0 to a listener at site 1.
func (o *overlay) connect(l *stream.Listener) (near, far *stream.Stream) {
	near = o.sites[0].Streams.Dial(o.now, mesh.Host{Site: 1}, port)
	o.until(time.Second, "opening a stream", func() bool {
		far = l.Accept()
		return far != nil
	})
	return near, far
}

// begin joins every site to one job, and opens its first step.
func (o *overlay) begin(sliceSize int) ([]*collective.Job, []*collective.Step) {
	return o.beginJob(collective.JobConfig{SliceSize: sliceSize})
}

func (o *overlay) beginJob(cfg collective.JobConfig) ([]*collective.Job, []*collective.Step) {
	cfg.Name = "job"
	for i := range mesh.Site(len(o.sites)) {
		cfg.Hosts = append(cfg.Hosts, []mesh.Host{{Site: i}})
	}
	jobs, steps := make([]*collective.Job, len(o.sites)), make([]*collective.Step, len(o.sites))
	for i, s := range o.sites {
		jobs[i], _ = s.Collectives.Join(o.now, cfg)
	}
	o.until(5*time.Second, "joining", func() bool {
		for i, j := range jobs {
			if steps[i] == nil {
				steps[i] = j.Begin(o.now)
			}
		}
		return !slices.Contains(steps, nil)
	})
	return jobs, steps
}

func (o *overlay) commit(steps []*collective.Step) {
	o.t.Helper()
	for _, s := range steps {
		s.Seal(o.now)
	}
	o.until(10*time.Second, "committing", func() bool {
		return !slices.ContainsFunc(steps, func(s *collective.Step) bool {
			outcome, decided := s.Outcome()
			return !decided || !outcome.Committed
		})
	})
}
