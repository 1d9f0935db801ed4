package fixed

import (
	"github.com/braid-net/braid/internal/host/commit"
)

// A host that has not voted knows that the step cannot commit without it. Where nobody can decide, it may refuse
// its vote for good, and tell its caller that the step has aborted. That decides nothing: the next step waits until the
// abort has been decided in the usual way. Whoever hears of a refusal can tell its own caller too.

// refusal returns why this member should refuse its vote, if it should. stalled says that the settlement waits for relays.
func (r *round) refusal(stalled bool) commit.Fault {
	if !r.delegate {
		if !r.own.Voted && len(r.cfg.Hosts) == 1 && r.givenUp(r.head) {
			return commit.Absent.Fault(r.head.host)
		}
		return commit.Fault{}
	}
	site := &r.parts[r.site]
	switch {
	case site.Voted:
	case stalled && r.lacksMajority() && r.hearsMost():
		return site.Complaint
	case len(r.remotes) == 2:
		// Two sites have no majority without each other. An abort that this one has accepted may have been decided,
		// with its own reason. And a peer that never heard of the view would use the number again, were this one to restart.
		p := r.remotes[1-r.site]
		if r.gone(r.view) == 0 && r.givenUp(p) && site.acceptor.Accepted == 0 && p.state != nil && p.state.view.id == r.view.id {
			// A wish to abort cuts Patience short, and is then the cause.
			return commit.Absent.Fault(p.host).Or(r.own.Complaint).Or(site.Complaint)
		}
	}
	return commit.Fault{}
}

// givenUp reports whether a peer has been silent for too long: for Patience, or
// noticeably while someone here wants the step to end.
func (r *round) givenUp(p *peer) bool {
	wanted := r.own.Expired || r.own.Complaint.Exists() || (r.delegate && r.parts[r.site].Complaint.Exists())
	return r.silent(p) || (wanted && r.quiet(p))
}

// untold returns the first step whose outcome is not known, by a ledger and any refusal of its open step.
func untold(l *commit.Ledger, refused commit.Fault) uint64 {
	if refused.Exists() {
		return l.Next + 1
	}
	return l.Next
}

// refuse takes in that the open step has been refused, here or elsewhere, if there is a fault.
func (m *Member) refuse(f commit.Fault) {
	if r := &m.round; f.Exists() && !r.refused.Exists() && m.inView() {
		r.refused, r.own.Complaint = f, f
		m.history.Add(commit.FaultRun{From: m.ledger.Next, Fault: f})
	}
}
