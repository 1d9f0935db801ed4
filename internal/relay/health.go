package relay

import (
	"slices"
	"time"

	"github.com/braid-net/braid/internal/proto/access"
	"github.com/braid-net/braid/internal/proto/diagnosis"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
	"github.com/braid-net/braid/internal/relay/checkup"
)

// cutOffAfter is longer than a site at rest leaves a relay alone.
const cutOffAfter = access.IdlePeriod * 3 / 2

// healthState is the relay's part in finding sick machines: see package checkup.
type healthState struct {
	examiner checkup.Examiner
	pulse    checkup.Pulse
	accused  []uint8
	edition  uint32  // of accused, by which a client is known to have heard it
	sick     []uint8 // the site's verdict
	ids      []uint8 // scratch
}

func (r *Relay) self() *access.Relay { return r.siblings.Relay(r.cfg.ID) }

// Sick reports whether the relay's siblings have found it so.
func (r *Relay) Sick() bool { return slices.Contains(r.health.sick, r.cfg.ID) }

// Vitals returns what the relay measures of itself.
func (r *Relay) Vitals() wire.Vitals { return r.health.pulse.Vitals() }

func (r *Relay) tickHealth(now time.Time) {
	h := &r.health
	if h.pulse.Due(now) {
		r.takePulse(now)
	}
	h.examiner.Attend(now, r.nextSiblings())
	own := checkup.Situation{Vitals: h.pulse.Vitals(), Busy: r.site.busy, Sick: r.Sick(), Resending: h.pulse.Resending(now)}
	if question, due := h.examiner.Tick(now, own); due {
		r.ask(now, question)
	}
	r.tickBy(h.examiner.Deadline())
	r.accuse(now)
	r.followVerdict(now)
}

// nextSiblings returns the relays to examine: the next few that are connected, counting round.
func (r *Relay) nextSiblings() []uint8 {
	all, ids := r.siblings.Relays(), r.health.ids[:0]
	place := slices.Index(all, r.self())
	for i := 1; i < len(all) && len(ids) < checkup.Patients; i++ {
		if sibling := all[(place+i)%len(all)]; sibling.Port() != nil {
			ids = append(ids, sibling.ID)
		}
	}
	r.health.ids = ids
	return ids
}

func (r *Relay) ask(now time.Time, question checkup.Question) {
	patients := r.health.examiner.Patients()
	for _, p := range patients {
		// One that has fallen silent is asked again from its next heartbeat.
		if sibling := r.siblings.Relay(p.ID); sibling.Alive() || !p.Silent(now) {
			question.AskPatient(p, func(f *wire.Frame) { sibling.Send(now, f) })
		}
	}
	if host := r.yardstick(now, question); host != nil && len(patients) > 0 {
		host.unanswered++
		question.AskHost(now, &host.checkup, func(f *wire.Frame) { send(host, f) })
	}
}

// yardstick returns a host to compare siblings with, or nil. With only one
// sibling, there is no other way to tell which of the two is ill.
func (r *Relay) yardstick(now time.Time, question checkup.Question) *Client {
	for i := range r.clients {
		c := r.clients[(i+int(r.cfg.ID))%len(r.clients)]
		if c.role == Host && c.checkup.MayAsk(now, question, len(r.siblings.Relays())) && c.unanswered < maxUnanswered {
			return c
		}
	}
	return nil
}

// maxUnanswered is how many questions a host gets before another is asked in its place.
const maxUnanswered = 16

// takeCheckup takes a sibling's question, or a host's answer.
func (r *Relay) takeCheckup(now time.Time, c *Client, f *wire.Frame) error {
	check, err := wire.Decode[wire.Checkup](f.Body())
	switch {
	case err != nil:
	case c.role == Host:
		c.unanswered = 0
		c.checkup.Answered(now, check)
		r.health.examiner.HostAnswered(now, check)
	default:
		send(c, check.Answered(f, r.health.pulse.Vitals()))
		r.tickBy(now.Add(busyTick)) // at rest there would be too few timers to see that they are late
	}
	return err
}

func (r *Relay) takeAnswer(now time.Time, from uint8, body []byte) error {
	answer, err := wire.Decode[wire.Checkup](body)
	if err == nil && r.health.examiner.RelayAnswered(now, from, answer) {
		r.tickBy(now.Add(busyTick))
	}
	return err
}

// accuse tells the site what the examiner has found, and operators what the site agrees with.
func (r *Relay) accuse(now time.Time) {
	h := &r.health
	var accused []uint8
	for _, p := range h.examiner.Patients() {
		if p.Accused() {
			accused = append(accused, p.ID)
		}
		if p.Complaint() != "" && slices.Contains(h.sick, p.ID) && !r.Sick() {
			r.Findings.Raise(now, mesh.Diagnosis{Code: diagnosis.RelaySick, Subject: mesh.RelaySubject(r.cfg.Site, p.ID), Detail: p.Complaint()})
		}
	}
	if slices.Equal(accused, h.accused) {
		return
	}
	r.stats.Accusations += uint64(max(len(accused)-len(h.accused), 0))
	h.accused = accused
	h.edition++
	if self := r.self(); self != nil {
		r.siblings.SetAccused(self, accused)
	}
	for _, c := range r.clients {
		r.tell(now, c)
	}
}

// followVerdict has the lead tell other sites at once when it changes.
func (r *Relay) followVerdict(now time.Time) {
	var sick []uint8
	for _, sibling := range r.siblings.Relays() {
		if sibling.Sick() {
			sick = append(sick, sibling.ID)
		}
	}
	if !slices.Equal(sick, r.health.sick) {
		r.health.sick, r.site.urgent = sick, true
		r.tickBy(now)
	}
}

func (r *Relay) takePulse(now time.Time) {
	h := &r.health
	if now.Sub(r.site.heard) > cutOffAfter {
		h.pulse.CutOff(now)
	}
	for _, sibling := range r.siblings.Relays() {
		delivered, resent := access.TakeLosses(sibling.Port())
		h.pulse.Count(now, mesh.RelaySubject(r.cfg.Site, sibling.ID), delivered, resent)
	}
	for _, c := range r.clients {
		delivered, resent := access.TakeLosses(c.port)
		switch c.role {
		case Sibling:
			h.pulse.Count(now, mesh.RelaySubject(r.cfg.Site, uint8(c.id)), delivered, resent)
		case Host:
			r.weighHost(now, c)
			if c.lag.Wait == 0 && !c.lag.Choked { // several may be overflowing, through no fault of this relay
				h.pulse.Count(now, r.hostSubject(c), delivered, resent)
			}
		}
	}
	forwarded := r.stats.Delivered
	for _, sent := range r.stats.Sent {
		forwarded += sent
	}
	h.pulse.Sample(now, forwarded)
	r.nameSlowHosts(now)
	r.compareLanes(now)
}

func (r *Relay) hostSubject(c *Client) mesh.Subject {
	return mesh.HostSubject(mesh.Host{Site: r.cfg.Site, ID: c.id})
}

// weighHost joins what the relay sees of a host's connection to what the host says of its own.
func (r *Relay) weighHost(now time.Time, c *Client) {
	wait, choked := access.Backlog(c.port)
	choked = choked && r.health.examiner.Clear() && !r.health.examiner.Unanswered(now) && !r.Sick()
	if now.Sub(c.workAt) < workLife {
		wait, choked = max(wait, c.ownLag.Wait), choked || c.ownLag.Choked
	}
	c.checkup.Sample(now, choked, r.site.busy)
	c.lag = mesh.Lag{Host: c.id, Wait: wait, Choked: c.checkup.Slow()}
}

// nameSlowHosts names none if all of several are choked: then it is how the site was built.
func (r *Relay) nameSlowHosts(now time.Time) {
	keepsUp := func(c *Client) bool { return c.role == Host && !c.lag.Choked }
	if len(r.hosts) > 1 && !slices.ContainsFunc(r.clients, keepsUp) {
		return
	}
	for _, c := range r.clients {
		if c.lag.Choked {
			r.Findings.Raise(now, mesh.Diagnosis{Code: diagnosis.HostSlow, Subject: r.hostSubject(c),
				Detail: "has a network too slow for its share of the traffic"})
		}
	}
}
