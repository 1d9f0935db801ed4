package relay

import (
	"errors"
	"slices"
	"time"

	"github.com/braid-net/braid/internal/proto/access"
	"github.com/braid-net/braid/internal/proto/drive"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
	"github.com/braid-net/braid/internal/relay/checkup"
)

// Role is what a client's certificate allows it to do.
type Role uint8

// A Watcher may only read tables and plans, and send echoes.
const (
	Host Role = iota
	Sibling
	Controller
	Watcher
)

// A client counts among a lane's senders for this long after its last chunk.
const senderLife = 100 * time.Millisecond

// Client is a node of this site that has connected to the relay.
type Client struct {
	role     Role
	id       uint16
	port     access.Port
	accounts []account // by next site
	attached time.Time
	told     time.Time // of the last status
	owed     bool      // it has spoken, or been given credit, since
	sending  bool      // it may be among some lane's senders
	gone     bool
	edition  uint32 // of the accusations that it has been told
	roll     uint32 // likewise of the hosts, for a sibling

	lag        mesh.Lag // a host's
	ownLag     mesh.Lag // as it last reported
	checkup    checkup.Host
	unanswered int // checkups

	work   mesh.Work // if this is its home
	workAt time.Time

	report   wire.Report // a sibling's, if this is the lead
	reportAt time.Time
}

// account is one client's use of one lane.
type account struct {
	released [wire.Classes]uint32
	untold   int // bytes released since the last status
	queued   int
	used     time.Time
}

// Attach adds a client. A host's new connection takes its traffic from any old one.
func (r *Relay) Attach(now time.Time, role Role, id uint16, port access.Port) *Client {
	c := &Client{role: role, id: id, port: port, attached: now, accounts: make([]account, r.cfg.Sites)}
	r.clients = append(r.clients, c)
	if role == Host {
		r.hosts[id] = c
		r.roll++
		for _, other := range r.clients {
			if other.role == Sibling {
				r.owe(now, other)
			}
		}
	}
	r.tell(now, c)
	return c
}

// Detach removes a client whose connection has ended.
func (r *Relay) Detach(c *Client) {
	c.gone = true
	r.clients = slices.DeleteFunc(r.clients, func(other *Client) bool { return other == c })
	if r.hosts[c.id] != c {
		return
	}
	delete(r.hosts, c.id)
	r.roll++
	for _, other := range r.clients {
		other.owed = other.owed || other.role == Sibling
	}
	for _, other := range r.clients { // the newest that is left under its name
		if other.role == Host && other.id == c.id {
			r.hosts[c.id] = other
		}
	}
}

// Hosts returns the number of hosts attached.
func (r *Relay) Hosts() int { return len(r.hosts) }

// FromClient takes a frame that a client sent.
func (r *Relay) FromClient(now time.Time, c *Client, f *wire.Frame) {
	if f.Validate() != nil {
		r.drop(now, f, Malformed)
		return
	}
	if !r.permits(c, f) {
		r.drop(now, f, Forbidden)
		return
	}
	r.site.heard = now
	if f.Kind() == wire.KindCheckup { // which needs no status in answer
		r.absorbed(now, f, r.takeCheckup(now, c, f))
		return
	}
	r.owe(now, c)
	switch {
	case f.Kind() == wire.KindWork:
		r.noticeTwin(now, c)
		r.absorbed(now, f, r.takeWork(now, c, f.Body()))
	case f.Kind() == wire.KindReport && f.Has(wire.Passed):
		r.absorbed(now, f, r.takePassedReport(now, f.Body()))
	case f.Kind() == wire.KindReport:
		r.passReport(now, f)
		r.absorbed(now, f, r.takeReport(now, c, f.Body()))
	case f.Arrived():
		r.deliver(now, f)
	case int(f.Site(f.Hop()+1)) >= len(r.outlets):
		r.drop(now, f, NoLane)
	default:
		r.outlets[f.Site(f.Hop()+1)].push(now, f, c)
	}
}

// permits keeps a client to its role: above all, a host speaks only in its own name.
func (r *Relay) permits(c *Client, f *wire.Frame) bool {
	if f.Kind() == wire.KindCheckup {
		return c.role == Host || c.role == Sibling
	}
	if f.Sites() == 0 {
		return (f.Kind() == wire.KindWork && c.role != Sibling) || (f.Kind() == wire.KindReport && c.role == Sibling)
	}
	if f.Site(f.Hop()) != r.cfg.Site {
		return false
	}
	switch c.role {
	case Host:
		return (f.Kind() == wire.KindPacket || f.Kind() == wire.KindQuestion) && f.Hop() == 0 && f.Source().ID == c.id
	case Watcher:
		echo, err := wire.Decode[wire.Echo](f.Body())
		return f.Kind() == wire.KindEcho && f.Hop() == 0 && err == nil && !echo.Answer
	case Controller:
		return f.Kind() == wire.KindPlan && f.Hop() == 0
	}
	return c.role == Sibling
}

// absorbed disposes of a frame that was meant for the relay itself.
func (r *Relay) absorbed(now time.Time, f *wire.Frame, err error) {
	switch {
	case errors.Is(err, wire.ErrCheck):
		r.drop(now, f, Damaged)
	case err != nil:
		r.drop(now, f, Malformed)
	default:
		f.Release()
	}
}

func (r *Relay) owe(now time.Time, c *Client) {
	c.owed = true
	r.tickBy(now.Add(access.AnswerTime))
}

// credit gives a client back the room that a frame took. It is told at once
// when that matters to keeping the lane fed, and otherwise with the next tick.
func (r *Relay) credit(now time.Time, c *Client, o *Outlet, f *wire.Frame) {
	if c == nil || f.Class() == wire.Control {
		return
	}
	a := &c.accounts[o.to]
	a.released[f.Class()] += uint32(len(f.B))
	a.queued -= len(f.B)
	a.untold += len(f.B)
	if a.untold >= access.Window(o.status())/2 {
		r.tell(now, c)
	} else {
		r.owe(now, c)
	}
}

func (r *Relay) tell(now time.Time, c *Client) {
	if c.gone {
		return
	}
	if h := &r.health; c.edition != h.edition && send(c, wire.Telling(wire.KindAccused, c.port.Protocol(), h.accused)) {
		c.edition = h.edition
	}
	if c.role == Sibling && c.roll != r.roll && send(c, wire.Telling(wire.KindHosts, c.port.Protocol(), r.attachedHosts())) {
		c.roll = r.roll
	}
	for to, o := range r.outlets {
		r.status[to] = o.status()
		r.status[to].Released = c.accounts[to].released
		c.accounts[to].untold = 0
	}
	c.told, c.owed = now, !send(c, r.status.Frame(c.port.Protocol()))
}

func (r *Relay) attachedHosts() (hosts mesh.HostSet) {
	for id := range r.hosts {
		hosts.Add(id)
	}
	return hosts
}

// send gives f, which may be nil, to a client if it has room.
func send(c *Client, f *wire.Frame) bool {
	if f == nil || !c.port.Send(f) {
		f.Release()
		return false
	}
	return true
}

// lanesChanged tells everyone at once that a lane has come or gone.
func (r *Relay) lanesChanged(now time.Time) {
	for _, c := range r.clients {
		r.tell(now, c)
	}
	r.site.urgent = true
	r.tickBy(now)
}

func (r *Relay) tickClients(now time.Time) {
	for _, o := range r.outlets {
		o.senders = 0
	}
	lately, nextBeat := now.Add(-senderLife), drive.NextBeat(now, access.Heartbeat)
	r.tickBy(nextBeat)
	for _, c := range r.clients {
		if c.sending {
			c.sending = false
			for to := range c.accounts {
				if a := &c.accounts[to]; a.queued > 0 || a.used.After(lately) {
					r.outlets[to].senders++
					c.sending = true
				}
			}
		}
		switch quiet := now.Sub(c.told); {
		case nextBeat.Sub(c.told) > access.Heartbeat+access.AnswerTime, c.owed && quiet >= access.AnswerTime:
			r.tell(now, c)
		case c.owed:
			r.tickBy(c.told.Add(access.AnswerTime))
		}
	}
}
