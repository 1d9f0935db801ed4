package relay

import (
	"slices"
	"time"

	"github.com/braid-net/braid/internal/proto/access"
	"github.com/braid-net/braid/internal/proto/diagnosis"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
	"github.com/braid-net/braid/internal/relay/checkup"
	"github.com/braid-net/braid/internal/relay/load"
)

// cutOffAfter is longer than a site at rest leaves a relay alone.
const cutOffAfter = access.IdlePeriod * 3 / 2

// health is the relay's part in finding sick machines: see package checkup.
type health struct {
	*view
	fw     *Forwarder
	member *member

	examiner checkup.Examiner
	pulse    checkup.Pulse
	ids      []uint8 // scratch
}

func (h *health) vitals() wire.Vitals {
	v := h.pulse.Vitals()
	v.Rate, v.Capacity = h.gauge.Rate(), h.gauge.Load().Capacity
	return v
}

func (h *health) tick(now time.Time) {
	if h.pulse.Due(now) {
		h.takePulse(now)
	}
	h.gauge.Sample(now, h.fw.taken, h.examiner.Waiting(now))
	h.examiner.Attend(now, h.nextSiblings())
	own := checkup.Situation{Vitals: h.vitals(), Busy: h.member.busy, Sick: h.Sick(), Resending: h.pulse.Resending(now),
		Loaded: h.gauge.Loaded(), Usual: h.usualCapacity()}
	if question, due := h.examiner.Tick(now, own); due {
		h.ask(now, question)
	}
	h.tickBy(h.examiner.Deadline())
	h.accuse(now)
	h.followVerdict(now)
}

// nextSiblings returns the relays to examine: the next few that are connected, counting round.
func (h *health) nextSiblings() []uint8 {
	all, ids := h.siblings.Relays(), h.ids[:0]
	place := slices.Index(all, h.self())
	for i := 1; i < len(all) && len(ids) < checkup.Patients; i++ {
		if sibling := all[(place+i)%len(all)]; sibling.Port() != nil {
			ids = append(ids, sibling.ID)
		}
	}
	h.ids = ids
	return ids
}

func (h *health) ask(now time.Time, question checkup.Question) {
	patients := h.examiner.Patients()
	for _, p := range patients {
		// One that has fallen silent is asked again from its next heartbeat.
		if sibling := h.siblings.Relay(p.ID); sibling.Alive() || !p.Silent(now) {
			question.AskPatient(p, func(f *wire.Frame) { sibling.Send(now, f) })
		}
	}
	if len(patients) == 0 {
		h.askHosts(question)
	} else if host := h.yardstick(now, question); host != nil {
		host.unanswered++
		question.AskHost(now, &host.checkup, func(f *wire.Frame) { send(host, f) })
	}
}

// askHosts lets a relay that has no siblings measure its queue. It takes two hosts to show that the queue is not theirs.
func (h *health) askHosts(question checkup.Question) {
	if h.gauge.Load().Rate < load.LeastRate {
		return
	}
	asked := 0
	for _, c := range h.fw.clients {
		if c.role == Host && c.unanswered < maxUnanswered && asked < checkup.Patients {
			asked, c.unanswered = asked+1, c.unanswered+1
			question.Ask(func(f *wire.Frame) { send(c, f) })
		}
	}
}

// yardstick returns a host to compare siblings with, or nil. With only one
// sibling, there is no other way to tell which of the two is ill.
func (h *health) yardstick(now time.Time, question checkup.Question) *Client {
	for i := range h.fw.clients {
		c := h.fw.clients[(i+int(h.cfg.ID))%len(h.fw.clients)]
		if c.role == Host && c.checkup.MayAsk(now, question, len(h.siblings.Relays())) && c.unanswered < maxUnanswered {
			return c
		}
	}
	return nil
}

// maxUnanswered is how many questions a host gets before another is asked in its place.
const maxUnanswered = 16

// takeCheckup takes a sibling's question, or a host's answer.
func (h *health) takeCheckup(now time.Time, c *Client, f *wire.Frame) error {
	check, err := wire.Decode[wire.Checkup](f.Body())
	switch {
	case err != nil:
	case c.role == Host:
		c.unanswered = 0
		c.checkup.Answered(now, check)
		h.examiner.HostAnswered(now, check)
	default:
		send(c, check.Answered(f, h.vitals()))
		h.tickBy(now.Add(busyTick)) // at rest there would be too few timers to see that they are late
	}
	return err
}

func (h *health) takeAnswer(now time.Time, from uint8, body []byte) error {
	answer, err := wire.Decode[wire.Checkup](body)
	if err == nil && h.examiner.RelayAnswered(now, from, answer) {
		h.tickBy(now.Add(busyTick))
	}
	return err
}

// accuse tells the site what the examiner has found, and operators what the site agrees with.
func (h *health) accuse(now time.Time) {
	var accused []uint8
	for _, p := range h.examiner.Patients() {
		if p.Accused() {
			accused = append(accused, p.ID)
		}
		if p.Complaint() != "" && slices.Contains(h.sick, p.ID) && !h.Sick() {
			h.Findings.Raise(now, mesh.Diagnosis{Code: diagnosis.RelaySick, Subject: mesh.RelaySubject(h.cfg.Site, p.ID), Detail: p.Complaint()})
		}
	}
	if slices.Equal(accused, h.accused) {
		return
	}
	h.fw.stats.Accusations += uint64(max(len(accused)-len(h.accused), 0))
	h.accused = accused
	h.edition++
	if self := h.self(); self != nil {
		h.siblings.SetAccused(self, accused)
	}
	for _, c := range h.fw.clients {
		h.fw.tell(now, c)
	}
}

// followVerdict has the lead tell other sites at once when it changes.
func (h *health) followVerdict(now time.Time) {
	var sick []uint8
	for _, sibling := range h.siblings.Relays() {
		if sibling.Sick() {
			sick = append(sick, sibling.ID)
		}
	}
	if !slices.Equal(sick, h.sick) {
		h.sick = sick
		h.member.reportNow(now)
	}
}

func (h *health) takePulse(now time.Time) {
	if now.Sub(h.heard) > cutOffAfter {
		h.pulse.CutOff(now)
	}
	if h.gauge.Loaded() || h.queuedRelays() >= 2 {
		h.pulse.Overflow(now)
	}
	for _, sibling := range h.siblings.Relays() {
		delivered, resent, _ := access.TakeLosses(sibling.Port())
		h.pulse.Count(now, mesh.RelaySubject(h.cfg.Site, sibling.ID), delivered, resent)
	}
	for _, c := range h.fw.clients {
		delivered, resent, queued := access.TakeLosses(c.port)
		switch c.role {
		case Sibling:
			h.pulse.Count(now, mesh.RelaySubject(h.cfg.Site, uint8(c.id)), delivered, resent)
		case Host:
			h.weighHost(now, c)
			if !queued && c.lag.Wait == 0 && !c.lag.Choked { // several may be overflowing, through no fault of this relay
				h.pulse.Count(now, h.hostSubject(c), delivered, resent)
			}
		}
	}
	h.pulse.Sample(now)
	h.nameSlowHosts(now)
	h.compareLanes(now)
}

func (h *health) hostSubject(c *Client) mesh.Subject {
	return mesh.HostSubject(mesh.Host{Site: h.cfg.Site, ID: c.id})
}

// weighHost joins what the relay sees of a host's connection to what the host says of its own.
func (h *health) weighHost(now time.Time, c *Client) {
	wait, choked := access.Backlog(c.port)
	alone := len(h.examiner.Patients()) == 0
	roomy := h.examiner.Clear() && !h.gauge.Loaded() && !h.examiner.Unanswered(now) && !h.pulse.Lossy()
	choked = choked && (roomy || (alone && h.fw.Hosts() == 1)) && !h.Sick()
	if now.Sub(c.workAt) < workLife {
		wait, choked = max(wait, c.ownLag.Wait), choked || (c.ownLag.Choked && h.queuedRelays() < 2)
	}
	c.checkup.Sample(now, choked, h.member.busy)
	c.lag = mesh.Lag{Host: c.id, Wait: wait, Choked: c.checkup.Slow()}
}

// usualCapacity returns what a sibling can be expected to carry: as much as this relay, if that has been
// full, or else as the others that have been, if they are more than a few. Otherwise it returns 0.
func (h *health) usualCapacity() float64 {
	row := &h.rows[h.cfg.Site]
	var sum, measured float64
	for _, l := range row.Loads {
		if l.Capacity > 0 {
			sum, measured = sum+l.Capacity, measured+1
		}
	}
	if own := h.gauge.Load().Capacity; own > 0 || measured < max(2, float64(min(len(row.Relays), mesh.MaxLoads))/4) {
		return own
	}
	return sum / measured
}

// queuedRelays counts the site's relays that have a queue. Two of them choke a host's connections as its own network would.
func (h *health) queuedRelays() (n int) {
	for _, l := range h.rows[h.cfg.Site].Loads {
		if l.Queue > mesh.NoRelayQueue {
			n++
		}
	}
	return n
}

// nameSlowHosts names none if all of several are choked: then it is how the site was built.
func (h *health) nameSlowHosts(now time.Time) {
	keepsUp := func(c *Client) bool { return c.role == Host && !c.lag.Choked }
	if len(h.fw.hosts) > 1 && !slices.ContainsFunc(h.fw.clients, keepsUp) {
		return
	}
	for _, c := range h.fw.clients {
		if c.lag.Choked {
			h.Findings.Raise(now, mesh.Diagnosis{Code: diagnosis.HostSlow, Subject: h.hostSubject(c),
				Detail: "has a network too slow for its share of the traffic"})
		}
	}
}
