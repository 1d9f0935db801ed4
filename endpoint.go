// Package braid is a training host's end of a Braid overlay: byte streams and
// collectives between distant sites, spread over every path that helps.
//
// [Open] starts an [Endpoint] from the node file that braid init wrote, and [Config.Open] from a value. One
// endpoint serves a whole host, and all its methods are safe for concurrent use.
//
// # Streams
//
// [Endpoint.Dial] and [Endpoint.Listen] give a [net.Conn] and a [net.Listener].
// What a reader gets is always a prefix of what was written, and [io.EOF] means
// all of it; anything else is an error at both ends.
//
// # Large objects
//
// [Endpoint.Publish] and [Endpoint.Subscribe] pass versions of a model to many
// hosts, and [Endpoint.Copy] files. Both give way to steps.
//
// # Collectives
//
// Every host of a job calls [Endpoint.Join]. For each training step it calls
// [Job.Begin], starts any number of operations such as [AllReduce], and
// calls [Step.Commit]. Results are provisional until Commit returns nil; then
// every site holds the same bits, with every input counted once. A step that
// aborts does so everywhere, leaves its inputs intact, and can be tried again.
package braid

import (
	"cmp"
	"context"
	crand "crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"github.com/braid-net/braid/internal/host/endpoint"
	"github.com/braid-net/braid/internal/host/transport"
	"github.com/braid-net/braid/internal/host/workers"
	"github.com/braid-net/braid/internal/proto/access"
	"github.com/braid-net/braid/internal/proto/drive"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
	"github.com/braid-net/braid/internal/sys/admin"
	"github.com/braid-net/braid/internal/sys/config"
	"github.com/braid-net/braid/internal/sys/contact"
	"github.com/braid-net/braid/internal/sys/lan"
	"github.com/braid-net/braid/internal/sys/machine"
	"github.com/braid-net/braid/internal/sys/pki"
	"github.com/braid-net/braid/internal/sys/steplog"
)

// Endpoint is one host's presence on the overlay.
type Endpoint struct {
	node    *config.Node
	log     *slog.Logger
	book    *contact.Book
	names   mesh.Numbering  // guarded by driver; it keeps removed sites
	cluster *config.Cluster // guarded by driver
	driver  *drive.Driver
	workers *workers.Pool
	writers lan.Writers
	bursts  [mesh.MaxRelays][]*wire.Frame // each belongs to the reader of one relay
	core    *endpoint.Endpoint            // guarded by driver
	jobs    map[*Job]bool                 // guarded by driver
	checked map[pki.Identity]error        // guarded by driver: the verdicts on hosts' certificates that the book lacks
	tallies tallies                       // guarded by driver
	objects objects                       // guarded by driver
	stepLog *steplog.Log                  // may be nil
	closed  context.Context
	stop    func()
	closing sync.Once
	running sync.WaitGroup
}

// Option changes how [Open] sets an endpoint up.
type Option func(*options)

type options struct {
	log          *slog.Logger
	admin        string
	stepLog      string
	stepLogBytes int64
}

// WithLogger sends the endpoint's log somewhere other than [slog.Default].
func WithLogger(log *slog.Logger) Option { return func(o *options) { o.log = log } }

// WithAdmin serves health and metrics on an address such as ":9400", whatever the node file says.
// That gains probes and metrics, and no speed. It is off because it has no login: turn it on, at a private address, where something watches them (journal/watching.md).
func WithAdmin(addr string) Option { return func(o *options) { o.admin = addr } }

// Open starts the endpoint that a host's node file describes. It returns at
// once, and connects to the site's relays in the background.
func Open(nodeFile string, opts ...Option) (*Endpoint, error) {
	node, err := config.LoadNode(nodeFile)
	if err != nil {
		return nil, err
	}
	if node.Role != pki.Host {
		return nil, fmt.Errorf("%s is the file of %v: an endpoint needs a host's", nodeFile, node.Identity)
	}
	return open(node, opts)
}

// Config is a host's folder as a value, for a program that gets its secrets some other way than as files.
// An endpoint that is opened from one never sees a renewal or a new cluster file: open it again for those. It learns of revocations from its relays.
type Config struct {
	Site string
	Host int

	// The contents of the files that braid init wrote.
	Cluster     []byte // cluster.yaml
	Authority   []byte // ca.pem
	Certificate []byte // cert.pem
	Key         []byte // key.pem
	Revocations []byte // revoked.pem
}

// Open is the package's [Open], from a value. The endpoint keeps the slices.
func (c Config) Open(opts ...Option) (*Endpoint, error) {
	node, err := config.NewNode(pki.Identity{Role: pki.Host, Site: c.Site, ID: c.Host},
		config.Folder{Cluster: c.Cluster, Authority: c.Authority, Certificate: c.Certificate, Key: c.Key, Revocations: c.Revocations})
	if err != nil {
		return nil, err
	}
	return open(node, opts)
}

func open(node *config.Node, opts []Option) (*Endpoint, error) {
	o := options{log: slog.Default()}
	for _, opt := range opts {
		opt(&o)
	}
	node.Admin = cmp.Or(o.admin, node.Admin)
	var seed [32]byte
	crand.Read(seed[:])
	c, site := node.Cluster, node.SiteID()
	e := &Endpoint{node: node, log: o.log, book: contact.NewBook(node, o.log), cluster: c, names: c.Numbering(), jobs: make(map[*Job]bool),
		checked: make(map[pki.Identity]error)}
	e.core = endpoint.New(transport.Config{Self: hostOf(site, node.ID), Hosts: c.HostCounts(), Relays: c.RelayIDs(site),
		Multipath: c.Paths != config.PathsDirect, Lend: true, Rand: rand.New(rand.NewChaCha8(seed)), Credentials: e.credentials()}, e.names[:], time.Now())
	e.core.SetRelaysOfSites(c.RelaysOfSites())
	e.core.Parties.SetRules(c.Rules())
	e.core.Access.Revision = c.Revision
	e.core.Collectives.Clock, e.core.Collectives.Processors = time.Now, workers.Processors
	e.core.AddStatuses = e.addStatusesLocked
	if err := e.openStepLog(o); err != nil {
		return nil, err
	}
	meter := machine.Start()
	e.core.Trace.Meter = meter
	e.driver = drive.New(e.core, e.core.Flush)
	stopAdmin, err := admin.Serve(node, o.log, admin.Source{Health: e.health, Metrics: e.metrics})
	if err != nil {
		e.driver.Stop()
		meter.Stop()
		e.closeStepLog()
		return nil, err
	}
	e.workers = workers.Start(e.driver, e.core.Collectives.Host, &e.writers)
	e.driver.Do(func(time.Time) { e.core.Dispatch = e.workers.Dispatch })
	closed, end := context.WithCancelCause(context.Background())
	e.closed, e.stop = closed, func() { end(nil) }
	e.driver.Do(func(time.Time) { e.core.OnReplaced(func(time.Time) { end(ErrReplaced) }) }) // the relays then turn back to the other
	e.serveObjects()
	e.running.Go(func() {
		e.connect()
		if err := e.ended(); errors.Is(err, ErrReplaced) {
			o.log.Error("the endpoint has stopped", "error", err)
		}
		e.workers.Stop()
		meter.Stop()
		stopAdmin()
	})
	return e, nil
}

// credentials are used with the endpoint locked, so what they find is logged by connect.
func (e *Endpoint) credentials() pki.Hosts {
	return pki.Hosts{Credentials: e.node.Credentials, SiteName: func(s mesh.Site) string { return e.names[s] },
		Checked: func(peer pki.Identity, err error) { e.checked[peer] = err }}
}

// connect keeps the endpoint attached to its relays until it is closed.
func (e *Endpoint) connect() {
	choice := new(lan.Choice)
	defer drive.Every(contact.Period, func() {
		checked := make(map[pki.Identity]error)
		e.driver.Do(func(now time.Time) {
			e.book.Raise(now, &e.core.Access.Findings, e.core.Access.Table.Revision())
			checked, e.checked = e.checked, checked
		})
		for peer, err := range checked {
			e.book.Note(time.Now(), peer, err)
		}
	})()
	e.driver.Do(func(now time.Time) { e.core.Access.Choose(now, uint16(e.node.ID), choice.Set) })
	lan.Run(e.closed, e.node, e.book, e.log, lan.Handler{
		Choice:  choice,
		Process: e.core.Process(),
		Wills: func() (wills []mesh.Will) {
			e.driver.Do(func(now time.Time) { wills = e.core.Collectives.Wills(now) })
			return wills
		},
		Attach:   func(id uint8, port access.Port) { e.driver.Do(func(time.Time) { e.core.Access.Attach(id, port) }) },
		Receive:  e.receive,
		EndBurst: e.takeBurst,
		Writers:  &e.writers,
		Follow: func(c *config.Cluster) {
			e.driver.Do(func(time.Time) {
				e.core.Access.SetRelays(c.RelayIDs(e.node.SiteID()))
				e.core.SetRelaysOfSites(c.RelaysOfSites())
				e.core.SetHosts(c.HostCounts())
				e.core.Parties.SetRules(c.Rules())
				e.names.Learn(c.Numbering())
				e.core.Collectives.Learn(e.names)
				e.core.Access.Revision, e.cluster = c.Revision, c
			})
		},
	})
}

// receive takes a frame from a relay.
func (e *Endpoint) receive(relay uint8, f *wire.Frame) {
	e.core.Keys.Decrypt(f)
	e.bursts[relay] = append(e.bursts[relay], f)
}

// takeBurst acts on what a relay has sent, in one turn of the lock. It returns late if the workers have fallen behind.
func (e *Endpoint) takeBurst(relay uint8, behind bool) {
	frames := e.bursts[relay]
	turn := func() workers.Turn {
		e.writers.Hold()
		defer e.writers.Release(behind)
		now := workers.Lock(e.driver)
		defer e.driver.Unlock()
		for _, f := range frames {
			e.core.FromRelay(now, relay, f)
		}
		return e.workers.Turn(behind)
	}()
	clear(frames)
	e.bursts[relay] = frames[:0]
	turn.Take()
}

// Addr returns the endpoint's own address, with no port.
func (e *Endpoint) Addr() Addr { return Addr{Site: e.node.Site, Host: e.node.ID} }

// Site describes one of the cluster's sites.
type Site struct {
	Name  string
	Hosts int // numbered from 0
	ID    int // stays the same when other sites are added or removed
}

// Sites lists the cluster's sites, in the order of their IDs. It follows changes to the cluster file.
func (e *Endpoint) Sites() []Site {
	var sites []Site
	e.driver.Do(func(time.Time) {
		for id, site := range e.cluster.AllSites() {
			sites = append(sites, Site{site.Name, site.Hosts, int(id)})
		}
	})
	return sites
}

// Ready waits until the endpoint knows a path to every site that has hosts, over
// links that have been measured. Nothing requires it: calls made earlier wait.
func (e *Endpoint) Ready(ctx context.Context) error {
	if err := e.poll(ctx, e.core.Reaches); err != nil {
		return fmt.Errorf("waiting for a path to every site: %w", err)
	}
	return nil
}

// ended returns why the endpoint has stopped, if it has.
func (e *Endpoint) ended() error {
	cause := context.Cause(e.closed)
	if cause == nil || errors.Is(cause, ErrReplaced) {
		return cause
	}
	return net.ErrClosed
}

// poll waits for a condition that nothing announces.
func (e *Endpoint) poll(ctx context.Context, done func() bool) error {
	for tick := time.Tick(10 * time.Millisecond); ; {
		var ok bool
		e.driver.Do(func(time.Time) { ok = done() })
		if ok {
			return nil
		}
		select {
		case <-tick:
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-e.closed.Done():
			return e.ended()
		}
	}
}

// await calls try, with the endpoint locked, until it returns true: once at
// first, and again after each broadcast.
func (e *Endpoint) await(ctx context.Context, changed *broadcast, try func(now time.Time) bool) error {
	for {
		if err := e.ended(); err != nil {
			return err
		}
		var wake <-chan struct{}
		e.driver.Do(func(now time.Time) {
			if !try(now) {
				wake = changed.next()
			}
		})
		if wake == nil {
			return nil
		}
		select {
		case <-wake:
		case <-e.closed.Done():
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// broadcast wakes all who wait for something. The endpoint's lock guards it.
type broadcast struct {
	wake chan struct{}
	sent uint64
}

func (b *broadcast) next() <-chan struct{} {
	if b.wake == nil {
		b.wake = make(chan struct{})
	}
	return b.wake
}

func (b *broadcast) send() {
	b.sent++
	if b.wake != nil {
		close(b.wake)
		b.wake = nil
	}
}

// Ping measures one round trip to a host's endpoint. The address's port is ignored.
func (e *Endpoint) Ping(ctx context.Context, to Addr) (time.Duration, error) {
	var p ping
	var m *transport.Message
	var err error
	e.driver.Do(func(now time.Time) {
		if host, bad := e.resolve(to); bad != nil {
			err = bad
		} else {
			m = e.core.Ping(now, host, &p)
		}
	})
	if err == nil {
		err = e.await(ctx, &p.changed, func(time.Time) bool { return !p.acked.IsZero() })
		e.driver.Do(func(time.Time) { e.core.Cancel(m) })
	}
	if err != nil {
		return 0, fmt.Errorf("ping %v: %w", to, err)
	}
	return p.acked.Sub(p.sent), nil
}

type ping struct {
	sent, acked time.Time
	changed     broadcast
}

func (p *ping) Sending(now time.Time) { p.sent = now }

func (p *ping) Acked(now time.Time) {
	p.acked = now
	p.changed.send()
}
