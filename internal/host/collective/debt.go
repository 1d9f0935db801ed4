package collective

import (
	"slices"
	"strings"
	"time"

	"github.com/braid-net/braid/internal/host/commit"
	"github.com/braid-net/braid/internal/host/commit/fixed"
	"github.com/braid-net/braid/internal/host/reduce"
	"github.com/braid-net/braid/internal/host/transport"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

// A closed job tells its outcomes to whoever asks, but only while its endpoint runs. So the endpoint must know when nobody is left
// to ask. It sends each host that may be in doubt a reliable message, which that host refuses for as long as it is.
//
// If the caller has asked for an abort that is still undecided, the message carries its cause and reason, as the job's last word. The
// others would otherwise wait for this host until their deadlines, since a job that has closed asks for nothing.

// debt is an outcome that a host may not have heard.
type debt struct {
	job     *Job
	message transport.Message
	paid    bool
	far     bool // the host is no neighbour, so this one may never have met its process
}

func (*debt) Sending(time.Time) {}
func (d *debt) Acked(time.Time) { d.paid = true }

// NoteDebts is for a job that is about to be closed. Engine.Owed then lists the hosts that lack its last outcome.
func (j *Job) NoteDebts(now time.Time) {
	var word []byte
	hosts := j.ledger.Untold()
	if s := j.step; j.elastic == nil && s != nil && s.request.Detail != "" && j.ledger.Err() == nil {
		word, hosts = append([]byte{byte(s.request.Cause)}, s.request.Detail...), j.neighbours()
	}
	j.owe(now, hosts, word, false)
}

// NoteFarDebts is for a closed job whose last reason matters. A host that is not its site's first then owes the other
// sites' first hosts too. Otherwise its will, which has no reason, might reach them before its own site's first host does.
func (j *Job) NoteFarDebts(now time.Time) {
	if j.elastic != nil || !j.joined || j.ledger.Err() != nil || j.cfg.Hosts[j.rank][0] == j.engine.transport.Self() {
		return
	}
	for rank, site := range j.cfg.Hosts {
		if rank != j.rank {
			j.owe(now, site[:1], nil, true)
		}
	}
}

func (j *Job) owe(now time.Time, hosts []mesh.Host, word []byte, far bool) {
	e := j.engine
	view, _ := j.ledger.View()
	m := reduce.Message{Kind: reduce.KindHeard, Job: j.id, Name: reduce.Name{View: view, Step: j.ledger.Next()}, Body: word}
	for _, h := range hosts {
		if e.knows(h) {
			d := &debt{job: j, far: far}
			d.message = transport.Message{To: h, Type: transport.TypeCollective, Class: wire.Control, Owner: d,
				Head: m.AppendHead(nil), Body: m.Body}
			e.debts = append(e.debts, d)
			e.transport.Send(now, &d.message)
		}
	}
}

// neighbours returns the hosts that this one talks to about a fixed job's outcomes.
func (j *Job) neighbours() []mesh.Host {
	own := j.cfg.Hosts[j.rank]
	if own[0] != j.engine.transport.Self() {
		return own[:1]
	}
	hosts := slices.Clone(own[1:])
	for rank, site := range j.cfg.Hosts {
		if rank != j.rank {
			hosts = append(hosts, site[0])
		}
	}
	return hosts
}

// lastWord is the abort that a host had asked for when it closed the job.
type lastWord struct {
	view, step uint64 // the first step whose outcome has not been looked at
	fault      commit.Fault
	tries      int
	asked      bool // for that step
}

// mostTries ends the aborts for a last word that other reasons keep being preferred to.
const mostTries = 4

func (j *Job) hearLastWord(now time.Time, from mesh.Host, m reduce.Message) {
	view, ok := j.ledger.View()
	if len(m.Body) > 0 && commit.Cause(m.Body[0]).OfCallers() && j.elastic == nil && j.has(from) && ok && view == m.View && j.word == nil && m.Step <= j.ledger.Next()+1 {
		detail := strings.ToValidUTF8(string(m.Body[1:min(len(m.Body), 1+commit.MaxDetail)]), "")
		j.word = &lastWord{view: view, step: m.Step, fault: commit.Fault{Site: from.Site, Cause: commit.Cause(m.Body[0]), Detail: detail}}
		j.settle(now)
	}
}

// passOnLastWord asks for aborts in the name of a host that has closed the job, until one gives its reason.
// No later step of the view could commit without that host.
func (j *Job) passOnLastWord(now time.Time) {
	w := j.word
	if view, ok := j.ledger.View(); w == nil || !ok || view != w.view {
		j.word = nil
		return
	}
	for ; w.step < j.ledger.Next(); w.step++ {
		outcome, decided := j.ledger.Outcome(w.step)
		if !decided || outcome.Fault == w.fault || w.tries == mostTries {
			j.word = nil
			return
		}
		w.asked = false
	}
	if w.step == j.ledger.Next() && !w.asked {
		w.tries, w.asked = w.tries+1, true
		j.ledger.Abort(now, w.step, w.fault)
	}
}

// keepClosed keeps a job that has closed, and forgets the oldest beyond maxClosed that nobody may be in doubt of.
func (e *Engine) keepClosed(j *Job) {
	e.closed = append(e.closed, j)
	split := max(len(e.closed)-maxClosed, 0)
	owing := slices.DeleteFunc(slices.Clone(e.closed[:split]), func(old *Job) bool { return !old.Owes() && len(old.wills(j.now)) == 0 })
	e.closed = append(owing, e.closed[split:]...)
}

// lacksOutcome reports whether this host is still waiting for a step that the sender of a KindHeard has seen decided,
// or for the reason that a will has left out.
func (j *Job) lacksOutcome(m reduce.Message) bool {
	if j.step != nil && j.ledger.AwaitsReason(j.step.number) {
		return true
	}
	view, ok := j.ledger.View()
	return j.ledger.Err() == nil && j.ledger.Next() < m.Step && (j.step != nil || (ok && view == m.View))
}

// Owed returns the hosts that may still need this endpoint to tell them an outcome. One may be listed twice.
func (e *Engine) Owed() (hosts []mesh.Host) {
	for _, d := range e.debts {
		hosts = append(hosts, d.message.To)
	}
	return hosts
}

// Wills returns what the relays should keep for hosts that may be in doubt, if this endpoint closes now.
func (e *Engine) Wills(now time.Time) (wills []mesh.Will) {
	for _, j := range slices.Backward(e.closed) {
		wills = mesh.Merge(wills, j.wills(now), mesh.MaxLeft)
	}
	return wills
}

// wills goes by who is away at a host that is not its site's first. It hears nothing of other sites, and the first may have crashed.
func (j *Job) wills(now time.Time) []mesh.Will {
	e, self := j.engine, j.engine.transport.Self()
	away := func(h mesh.Host) bool { return h.Site != self.Site && e.knows(h) && e.transport.Away(now, h) }
	if j.elastic != nil { // a site that was left out is not waited for, but may be in doubt all the same
		return j.elastic.ledger.Wills(func(h mesh.Host) bool { return !e.knows(h) || e.transport.Ended(now, h) }, away)
	}
	plain := j.joined && j.cfg.Hosts[j.rank][0] != self
	if j.Owes() || (plain && slices.ContainsFunc(j.cfg.Hosts, func(site []mesh.Host) bool { return away(site[0]) })) {
		return j.ledger.(*fixed.Member).Wills()
	}
	return nil
}

// Owes reports whether a job that has closed has hosts among Engine.Owed.
func (j *Job) Owes() bool {
	return slices.ContainsFunc(j.engine.debts, func(d *debt) bool { return d.job == j })
}

// inherit takes the outcomes that hosts which have ended left with their relays.
func (j *Job) inherit(now time.Time) {
	table := j.engine.transport.Access.Table
	for site := range table {
		for _, will := range table[site].Wills {
			j.ledger.Inherit(now, will)
		}
	}
}

// tickDebts forgets those that are paid, or never can be.
func (e *Engine) tickDebts(now time.Time) {
	e.dropDebts(func(d *debt) bool {
		to := d.message.To
		return d.paid || !slices.Contains(e.closed, d.job) || !e.knows(to) || e.transport.Ended(now, to) || (d.far && e.transport.Vacant(now, to))
	})
}

func (e *Engine) dropDebts(void func(*debt) bool) {
	e.debts = slices.DeleteFunc(e.debts, func(d *debt) bool {
		if !void(d) {
			return false
		}
		e.transport.Cancel(&d.message)
		return true
	})
}
