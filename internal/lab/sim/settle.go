package sim

import (
	"fmt"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
)

// patience is how long the cluster gets for each thing that is demanded of it.
// All the work of a run would take a few seconds on its worst links.
const patience = time.Minute

// settling judges the end of a run.
type settling struct{ *world }

// finish demands that all work ends, and that nothing is left behind.
func (w settling) finish() {
	w.operator.operate()
	w.await(patience, w.workPending)
	w.await(patience, w.planPending)
	w.closeJobs()
	w.elastic.close()
	w.await(patience, w.leftover)
	if w.violation != nil {
		return
	}
	for _, p := range w.live(hostRole) {
		if n := p.host.core.Stats().Rejected; n > 0 && !w.tampered {
			w.violate("%v rejected %d frames, though nothing should have altered any", p, n)
		}
	}
}

func (w *world) live(role role) (live []*process) {
	for _, m := range w.machines {
		if m.role == role && m.running() {
			live = append(live, m.process)
		}
	}
	return live
}

func (w settling) workPending() error {
	if err := w.flowsPending(); err != nil {
		return err
	}
	for _, j := range w.jobs {
		if err := j.pending(); err != nil {
			return err
		}
	}
	return w.elastic.pending()
}

func (w settling) flowsPending() error {
	for _, f := range w.flows {
		if err := f.pending(); err != nil {
			return err
		}
	}
	return nil
}

// planPending demands that optimisation resumes: if a controller can be heard,
// every host follows a fresh plan, and all follow the same one's.
func (w settling) planPending() error {
	authors := make(map[uint64]bool)
	for _, p := range w.live(controllerRole) {
		if !p.paused && !p.lanCut {
			plan := p.controller.core.Plan()
			if !plan.Live(p.now()) {
				return fmt.Errorf("%v is not planning", p)
			}
			authors[plan.Controller] = true
		}
	}
	if len(authors) == 0 {
		return nil
	}
	var followed uint64
	for _, p := range w.live(hostRole) {
		plan := p.host.core.Access.Plan
		if !plan.Live(p.now()) || !authors[plan.Controller] || (followed != 0 && plan.Controller != followed) {
			return fmt.Errorf("%v does not follow the controller", p)
		}
		followed = plan.Controller
	}
	return nil
}

func (w settling) closeJobs() {
	if w.violation != nil {
		return
	}
	var trainers []*trainer
	for _, j := range w.jobs {
		for _, m := range j.members {
			t := j.trainers[m]
			trainers = append(trainers, t)
			t.checkReturned()
			t.after(0, func() { t.core.Leave(t.now()) })
		}
	}
	w.run(0)
	w.await(patience, func() error {
		for _, t := range trainers {
			if !t.core.Ledger().Settled() {
				return fmt.Errorf("%v has not settled at %v", t.job, t.process)
			}
		}
		return nil
	})
	for _, t := range trainers {
		t.after(0, t.core.Close)
	}
	w.run(0)
}

// leftover returns any state that has outlived the work.
func (w settling) leftover() error {
	if err := w.workPending(); err != nil {
		return err
	}
	for _, p := range w.live(hostRole) {
		e := p.host.core
		disordered, _ := e.Streams.Reorder()
		if e.Streams.Streams() != 0 || e.Streams.Buffered() != 0 || disordered != 0 || e.Collectives.Held() != 0 {
			return fmt.Errorf("%v still has %d streams, which hold %d bytes (%d out of order), and %d bytes of collectives",
				p, e.Streams.Streams(), e.Streams.Buffered(), disordered, e.Collectives.Held())
		}
		if work := e.Work(); !e.Quiet() || work.Busy() {
			return fmt.Errorf("%v still has messages in flight, or reports work: %v", p, work)
		}
		for to := range w.sites() {
			if n := e.Streams.Unsent(to); n != 0 {
				return fmt.Errorf("%v counts %d bytes as unsent", p, n)
			}
		}
	}
	for _, p := range w.live(relayRole) {
		if n := p.relay.core.Stats().Queued; n != 0 && !p.paused {
			return fmt.Errorf("%v still has %d bytes queued", p, n)
		}
	}
	return nil
}

// healEnough ends the faults, and mends no more than the promises need: every
// host, and one chain of working links between any two sites. Other links,
// relays and the controller may stay as they are.
func (w settling) healEnough() {
	w.logf("HEALING")
	w.calm = true
	for _, j := range w.jobs {
		j.setTarget(j.commits + 2)
	}
	generosity := oneOf(w.rand, 0, 0.5, 1)
	for _, m := range w.machines {
		m.tamper = 0
		if m.role == hostRole || (m != w.controllers[1] && w.chance(generosity)) {
			w.restore(m)
		}
	}
	gateways := make([]*machine, w.sites())
	for site, relays := range w.relayAt {
		gateways[site] = oneOf(w.rand, relays...)
		w.restore(gateways[site])
		for _, m := range relays {
			if m.estranged == gateways[site] {
				m.estranged = nil
			}
		}
		w.logf("%v is restored", gateways[site])
	}
	joined := mesh.SetOf(mesh.Site(w.rand.IntN(len(gateways))))
	for joined.Len() < len(gateways) {
		a, b := oneOf(w.rand, joined.Sites()...), mesh.Site(w.rand.IntN(len(gateways)))
		if joined.Has(b) || w.links[a][b].usual.capacity == 0 {
			continue
		}
		joined = joined.With(b)
		narrowed := w.links[a][b].only[0] != nil
		w.logf("link %d-%d is restored", a, b)
		w.restoreLink(a, b)
		if narrowed {
			w.narrow(gateways[a], gateways[b])
		}
	}
	for a := range w.sites() {
		for b := range w.sites() {
			if l := w.links[a][b]; w.chance(generosity) {
				l.cut = false
			}
			w.links[a][b].linkSpec = w.links[a][b].usual
		}
	}
}
