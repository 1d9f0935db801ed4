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

// A Watcher may only read tables, plans and records, and send echoes.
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

	// The rest is not the Forwarder's. These are health's.
	lag        mesh.Lag // a host's
	ownLag     mesh.Lag // as it last reported
	checkup    checkup.Host
	unanswered int // checkups

	work   mesh.Work // the member's, if this is its home
	workAt time.Time

	report   wire.Report // the lead's, of a sibling
	reportAt time.Time
}

// account is one client's use of one lane.
type account struct {
	released [wire.Classes]uint32
	untold   int // bytes released since the last status
	queued   int
	used     time.Time
	uses     [wire.Classes]use
}

// use is the party that a client is sending for in one class. It is nil once that has gone quiet.
type use struct {
	party  *party
	queued int
	used   time.Time
}

// spend notes a chunk that a client has spent credit on.
func (c *Client) spend(now time.Time, o *Outlet, p *party, f *wire.Frame) {
	a := &c.accounts[o.to]
	if a.queued == 0 && now.Sub(a.used) >= senderLife {
		o.senders++
	}
	u := &a.uses[f.Class()]
	if u.party == nil {
		p.senders++
		a.untold = maxQueued // so that it learns its true share with its first credit
	}
	a.queued, u.queued = a.queued+len(f.B), u.queued+len(f.B)
	a.used, u.used, u.party, c.sending = now, now, p, true
}

// review counts a client among the senders of a lane and of its parties, and reports whether it still is one.
func (a *account) review(o *Outlet, lately time.Time) (sending bool) {
	for class := range a.uses {
		switch u := &a.uses[class]; {
		case u.party == nil:
		case u.queued > 0 || u.used.After(lately):
			u.party.senders++
			sending = true
		default:
			u.party = nil
		}
	}
	if sending {
		o.senders++
	}
	return sending
}

// Attach adds a client. A host's new connection takes its traffic from any old one.
func (fw *Forwarder) Attach(now time.Time, role Role, id uint16, port access.Port) *Client {
	c := &Client{role: role, id: id, port: port, attached: now, accounts: make([]account, fw.cfg.Sites)}
	fw.clients = append(fw.clients, c)
	if role == Host {
		fw.hosts[id] = c
		fw.roll++
		for _, other := range fw.clients {
			if other.role == Sibling {
				fw.owe(now, other)
			}
		}
	}
	fw.tell(now, c)
	return c
}

// Detach removes a client whose connection has ended.
func (fw *Forwarder) Detach(c *Client) {
	c.gone = true
	fw.clients = slices.DeleteFunc(fw.clients, func(other *Client) bool { return other == c })
	if fw.hosts[c.id] != c {
		return
	}
	delete(fw.hosts, c.id)
	fw.roll++
	for _, other := range fw.clients {
		other.owed = other.owed || other.role == Sibling
	}
	for _, other := range fw.clients { // the newest that is left under its name
		if other.role == Host && other.id == c.id {
			fw.hosts[c.id] = other
		}
	}
}

// Hosts returns the number of hosts attached.
func (fw *Forwarder) Hosts() int { return len(fw.hosts) }

// FromClient takes a frame that a client sent.
func (fw *Forwarder) FromClient(now time.Time, c *Client, f *wire.Frame) {
	if f.Validate() != nil {
		fw.drop(now, f, Malformed)
		return
	}
	if !fw.permits(c, f) {
		fw.drop(now, f, Forbidden)
		return
	}
	fw.heard = now
	if f.Kind() == wire.KindPacket {
		fw.taken += uint64(len(f.B))
	}
	if f.Kind() == wire.KindCheckup { // which needs no status in answer
		fw.absorbed(now, f, fw.control.takeLocal(now, c, f))
		return
	}
	fw.owe(now, c)
	switch {
	case f.Kind() == wire.KindWork, f.Kind() == wire.KindReport:
		fw.absorbed(now, f, fw.control.takeLocal(now, c, f))
	case f.Arrived():
		fw.deliver(now, f)
	case int(f.Site(f.Hop()+1)) >= len(fw.outlets):
		fw.drop(now, f, NoLane)
	default:
		fw.outlets[f.Site(f.Hop()+1)].push(now, f, c)
	}
}

// permits keeps a client to its role: above all, a host speaks only in its own name.
func (fw *Forwarder) permits(c *Client, f *wire.Frame) bool {
	if f.Kind() == wire.KindCheckup {
		return c.role == Host || c.role == Sibling
	}
	if f.Sites() == 0 {
		return (f.Kind() == wire.KindWork && c.role != Sibling) || (f.Kind() == wire.KindReport && c.role == Sibling)
	}
	if f.Site(f.Hop()) != fw.cfg.Site {
		return false
	}
	switch c.role {
	case Host:
		return (f.Kind() == wire.KindPacket || f.Kind() == wire.KindQuestion || f.Kind() == wire.KindTraceAnswer) && f.Hop() == 0 && f.Source().ID == c.id
	case Watcher:
		echo, err := wire.Decode[wire.Echo](f.Body())
		return f.Hop() == 0 && (f.Kind() == wire.KindTraceQuestion || (f.Kind() == wire.KindEcho && err == nil && !echo.Answer))
	case Controller:
		return f.Kind() == wire.KindPlan && f.Hop() == 0
	}
	return c.role == Sibling
}

// absorbed disposes of a frame that was meant for the relay itself.
func (fw *Forwarder) absorbed(now time.Time, f *wire.Frame, err error) {
	switch {
	case errors.Is(err, wire.ErrCheck):
		fw.drop(now, f, Damaged)
	case err != nil:
		fw.drop(now, f, Malformed)
	default:
		f.Release()
	}
}

func (fw *Forwarder) owe(now time.Time, c *Client) {
	c.owed = true
	fw.tickBy(now.Add(access.AnswerTime))
}

// credit gives a client back the room that a chunk took. It is told at once
// when that matters to keeping the lane fed, and otherwise with the next tick.
func (fw *Forwarder) credit(now time.Time, c *Client, o *Outlet, f *wire.Frame) {
	if c == nil {
		return
	}
	a := &c.accounts[o.to]
	a.released[f.Class()] += uint32(len(f.B))
	a.queued -= len(f.B)
	a.uses[f.Class()].queued -= len(f.B)
	a.untold += len(f.B)
	if status := o.statusFor(c); a.untold >= access.Window(&status, f.Class())/2 {
		fw.tell(now, c)
	} else {
		fw.owe(now, c)
	}
}

func (fw *Forwarder) tell(now time.Time, c *Client) {
	if c.gone {
		return
	}
	if c.edition != fw.edition && send(c, wire.Telling(wire.KindAccused, fw.accused)) {
		c.edition = fw.edition
	}
	if c.role == Sibling && c.roll != fw.roll && send(c, wire.Telling(wire.KindHosts, fw.attachedHosts())) {
		c.roll = fw.roll
	}
	for to, o := range fw.outlets {
		fw.status[to] = o.statusFor(c)
		c.accounts[to].untold = 0
	}
	c.told, c.owed = now, !send(c, fw.status.Frame())
}

func (fw *Forwarder) attachedHosts() (hosts mesh.HostSet) {
	for id := range fw.hosts {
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
func (fw *Forwarder) lanesChanged(now time.Time) {
	for _, c := range fw.clients {
		fw.tell(now, c)
	}
	fw.control.reportNow(now)
}

func (fw *Forwarder) tickClients(now time.Time) {
	for _, o := range fw.outlets {
		o.senders = 0
		o.shares.deal(now)
	}
	lately, nextBeat := now.Add(-senderLife), drive.NextBeat(now, access.Heartbeat)
	fw.tickBy(nextBeat)
	for _, c := range fw.clients {
		if c.sending {
			c.sending = false
			for to := range c.accounts {
				c.sending = c.accounts[to].review(fw.outlets[to], lately) || c.sending
			}
		}
		switch quiet := now.Sub(c.told); {
		case nextBeat.Sub(c.told) > access.Heartbeat+access.AnswerTime, c.owed && quiet >= access.AnswerTime:
			fw.tell(now, c)
		case c.owed:
			fw.tickBy(c.told.Add(access.AnswerTime))
		}
	}
}
