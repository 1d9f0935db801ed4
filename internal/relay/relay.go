// Package relay is a site's gateway, as a state machine. It never waits for its
// disk, and is not safe for concurrent use.
//
// The Forwarder (forwarder.go) takes a frame from a client on the LAN (clients.go) or from a lane, and
// delivers it to a host or queues it for the lane to its next site (outlet.go), which jobs share by weight (shares.go).
// Clients are held back by credit. Frames from other sites cannot be, so one
// that would wait too long is bounced to its source. No queue ever waits on
// another, so no cycle of relays can deadlock.
//
// Four other parts send through it, and publish what it reads (view.go):
//
//	member   reports to the site's lead, the lowest relay alive, and passes on its bulletins (member.go)
//	lead     writes the site's row, gossips with other leads, and paces the trunks (lead.go)
//	health   examines siblings, so that one that is ill is avoided (health.go)
//	records  keeps the records of jobs' runs (runs.go)
package relay

import (
	"time"

	"github.com/braid-net/braid/internal/proto/access"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/panel"
	"github.com/braid-net/braid/internal/proto/wire"
)

const (
	busyTick = 10 * time.Millisecond
	idleTick = 250 * time.Millisecond
)

// Config is what a relay is told. Of it, Reconfigure can change Relays, Policies and Uplink, and Widen Sites.
type Config struct {
	Site     mesh.Site
	ID       uint8
	Sites    int
	Relays   []uint8       // of this site, this one included
	LaneRate float64       // bytes a second that one lane should carry before its trunk widens
	Policies []mesh.Policy // by far site; may be nil
	Uplink   mesh.Uplink   // as the cluster file states it, with headers
	Desk     *panel.Desk   // before its disk; the caller runs its batches
}

// Relay is one relay. It hands each frame and each tick to one of its parts.
type Relay struct {
	*Forwarder
	member  member
	lead    lead
	health  health
	records records
}

// New returns a relay with no connections.
func New(cfg Config, now time.Time) *Relay {
	r, v := new(Relay), newView(cfg, now)
	r.Forwarder = newForwarder(v, r)
	r.records = records{view: v, fw: r.Forwarder}
	r.member = member{view: v, fw: r.Forwarder, lead: &r.lead, records: &r.records, started: now}
	r.lead = lead{view: v, fw: r.Forwarder, member: &r.member, records: &r.records}
	r.health = health{view: v, fw: r.Forwarder, member: &r.member}
	r.health.examiner.Timed = v.gauge.Timed
	r.member.widen = r.Widen
	r.Widen(cfg.Sites)
	cfg.Desk.KeepWills(nil, r.records.copyWills)
	return r
}

// Reconfigure changes the site's relays, the links' policies and the stated uplink.
func (r *Relay) Reconfigure(relays []uint8, policies []mesh.Policy, uplink mesh.Uplink) {
	r.cfg.Relays, r.cfg.Policies, r.cfg.Uplink = relays, policies, uplink
	r.siblings.SetRelays(relays)
}

// Tick does all that is due.
func (r *Relay) Tick(now time.Time) {
	r.Trace.Tick(now, r.deadline, r.readCounters)
	r.health.pulse.Woke(now.Sub(r.deadline))
	r.lead.lateness.note(now, r.deadline)
	r.deadline = now.Add(idleTick)
	r.siblings.Tick(now)
	for _, o := range r.outlets {
		o.tick(now)
	}
	r.health.tick(now)
	r.member.tick(now)
	r.tickClients(now)
	r.cfg.Desk.Tick(now, r.cfg.Sites, peers{records: &r.records})
	if r.stats.Queued > 0 || r.member.busy {
		r.tickBy(now.Add(busyTick))
	}
	if due := r.member.reportDue(); due.After(now) {
		r.tickBy(due)
	}
}

// Widen makes room for at least so many sites. The relay also does so by itself
// when it reads of more, so that one whose cluster file is old can still lead
// its site, and pass a new site's frames to the siblings that have lanes there.
func (r *Relay) Widen(sites int) {
	if sites <= len(r.outlets) {
		return
	}
	r.view.widen(sites)
	r.Forwarder.widen(sites)
	r.lead.widen(sites)
}

// Diagnoses returns what the relay has found wrong, and what its site says of it.
func (r *Relay) Diagnoses(now time.Time) []mesh.Diagnosis {
	return r.Findings.Concerning(now, mesh.RelaySubject(r.cfg.Site, r.cfg.ID), r.Table(now)[r.cfg.Site])
}

// Plan returns the last plan that the relay saw.
func (r *Relay) Plan() mesh.HeldPlan { return r.member.plan }

// Alone reports whether the relay may be cut off from its site's hosts. See member.alone.
func (r *Relay) Alone(now time.Time) bool { return r.member.alone(now) }

// Vitals returns what the relay measures of itself.
func (r *Relay) Vitals() wire.Vitals { return r.health.vitals() }

// Load returns how near the relay is to all that it can carry, and the weight that its lead gives it.
func (r *Relay) Load() mesh.RelayLoad {
	l := r.gauge.Load()
	l.ID, l.Spared = r.cfg.ID, r.rows[r.cfg.Site].RelayLoad(r.cfg.ID).Spared
	return l
}

// Noticed records what the link from a site has just done to packets.
func (r *Relay) Noticed(now time.Time, from mesh.Site, defects mesh.Defects) {
	r.outlets[from].noticed(now, defects)
}

// HostEnded records that a host's process has ended, for other hosts to read in the site's row.
func (r *Relay) HostEnded(now time.Time, process mesh.Ended) { r.records.hostEnded(now, process) }

// KeepWill records what a host has left, likewise.
func (r *Relay) KeepWill(now time.Time, will mesh.Will) { r.records.keepWill(now, will) }

// AttachSibling records this relay's connection to another of its site, or with a nil port its end.
func (r *Relay) AttachSibling(now time.Time, id uint8, port access.Port) {
	r.siblings.Attach(id, port)
	r.tickBy(now)
}

// FromSibling takes a frame that came back on a connection to a sibling.
func (r *Relay) FromSibling(now time.Time, id uint8, f *wire.Frame) {
	if r.siblings.Relay(id) == nil { // it has left the cluster file, and its connection is about to close
		f.Release()
		return
	}
	r.heard = now
	r.health.examiner.Heard(now, id)
	err := f.Validate()
	if err == nil {
		err = r.siblings.Heard(now, id, f)
		r.Widen(r.siblings.Sites())
	}
	switch {
	case err != nil:
	case f.Kind() == wire.KindCheckup:
		err = r.health.takeAnswer(now, id, f.Body())
	case f.Kind() == wire.KindAccused:
		r.health.followVerdict(now)
	default:
		err = r.member.fromSibling(now, id, f)
	}
	r.absorbed(now, f, err)
}

func (r *Relay) takeRouted(now time.Time, f *wire.Frame) {
	switch f.Kind() {
	case wire.KindPull:
		r.records.takePull(now, f)
	case wire.KindQuestion:
		r.absorbed(now, f, r.records.takeQuestion(now, f))
	default:
		r.lead.toLead(now, f)
	}
}

func (r *Relay) takeLocal(now time.Time, c *Client, f *wire.Frame) error {
	switch {
	case f.Kind() == wire.KindCheckup:
		return r.health.takeCheckup(now, c, f)
	case f.Kind() == wire.KindWork:
		r.member.noticeTwin(now, c)
		return r.member.takeWork(now, c, f.Body())
	case f.Has(wire.Passed):
		return r.lead.takePassedReport(now, f.Body())
	}
	r.member.passReport(now, f)
	return r.lead.takeReport(now, c, f.Body())
}

func (r *Relay) hurry(now time.Time)     { r.member.hurry(now) }
func (r *Relay) reportNow(now time.Time) { r.member.reportNow(now) }
