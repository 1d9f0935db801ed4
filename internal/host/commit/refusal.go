package commit

// A host that has not voted knows that the step cannot commit without it. Where nobody can decide, it may refuse
// its vote for good, and tell its caller that the step has aborted. That decides nothing: the next step waits until the
// abort has been decided in the usual way. Whoever hears of a refusal can tell its own caller too.

// refusal returns why this member should refuse its vote, if it should. stalled says that the settlement waits for relays.
func (r *round) refusal(stalled bool) Fault {
	if !r.delegate {
		if !r.own.voted && len(r.cfg.Hosts) == 1 && r.givenUp(r.head) {
			return absent.fault(r.head.host)
		}
		return Fault{}
	}
	site := &r.parts[r.site]
	switch {
	case site.voted:
	case stalled && r.lacksMajority() && r.hearsMost():
		return site.complaint
	case len(r.remotes) == 2:
		// Two sites have no majority without each other. An abort that this one has accepted may have been decided,
		// with its own reason. And a peer that never heard of the view would use the number again, were this one to restart.
		p := r.remotes[1-r.site]
		if r.gone(r.view) == 0 && r.givenUp(p) && site.acceptor.accepted == 0 && p.state != nil && p.state.view.id == r.view.id {
			// A wish to abort cuts Patience short, and is then the cause.
			return absent.fault(p.host).or(r.own.complaint).or(site.complaint)
		}
	}
	return Fault{}
}

// givenUp reports whether a peer has been silent for too long: for Patience, or
// noticeably while someone here wants the step to end.
func (r *round) givenUp(p *peer) bool {
	wanted := r.own.expired || r.own.complaint.exists() || (r.delegate && r.parts[r.site].complaint.exists())
	return r.silent(p) || (wanted && r.quiet(p))
}

// untold returns the first step whose outcome is not known, by a ledger and any refusal of its open step.
func untold(l *ledger, refused Fault) uint64 {
	if refused.exists() {
		return l.next + 1
	}
	return l.next
}

// refuse takes in that the open step has been refused, here or elsewhere, if there is a fault.
func (m *Member) refuse(f Fault) {
	if r := &m.round; f.exists() && !r.refused.exists() && m.inView() {
		r.refused, r.own.complaint = f, f
		m.history.add(run{m.ledger.next, f})
	}
}
