package plant

// A hook puts code before or after a piece of text that occurs once in a file under internal/.
type hook struct{ file, at, before, after string }

// added has, for each package that needs one, the file in testdata with what its hooks call.
var added = map[string]string{"host/codec": "codec.go", "host/collective": "collective.go", "host/catchup": "catchup.go", "host/reduce": "reduce.go"}

var hooks = []hook{
	{file: "host/codec/chunk.go", at: "return xxh3.Hash128Seed(values,", before: `if unchecked() {
			return xxh3.Uint128{}
		}
		`},
	{file: "host/codec/chunk.go", at: "c.Hash.Bytes() != [16]byte(body[offHash:])", after: " && !unchecked()"},
	{file: "host/codec/chunk.go", at: "= byte(form), code, false", after: "\nplantInCode(c.Payload, s)"},
	{file: "host/codec/chunk.go", at: "return dst, ok", before: "plantInDecoded(dst, s)\n"},
	{file: "host/codec/sum.go", at: "all.add(tensor.Term{Data: values,", before: "plantInTerm(values, s.Slice)\n"},
	{file: "host/codec/sum.go", at: "exact = w.exact[:len(s.Own)]", before: "list = plantInTerms(list, s.Slice)\n"},
	{file: "host/codec/sum.go", at: "return exact, shift, rounding", before: "plantInSum(exact, s.Slice)\n"},
	{file: "host/codec/sum.go", at: "= byte(s.Codec), code", after: "\nplantInCode(c.Payload, s.Slice)"},
	{file: "host/codec/sum.go", at: "!r.within(", before: "!unchecked() && "},
	{file: "host/codec/sum.go", at: "len(values) == 0 || !t.Gradient()", after: " || unchecked()"},
	{file: "host/codec/sum.go", at: "len(s.Own) == 0 || !s.Type.Gradient()", after: " || unchecked()"},
	{file: "host/codec/sum.go", at: "if len(exact) == 0", after: " || unchecked()"},
	{file: "host/tensor/sum.go", at: "a.accounts = t != F32", after: " && !plant.On(plant.Unchecked)"},
	{file: "host/reduce/review.go", at: "for a.reviewIsDue()", before: `if plant.On(plant.Unchecked) {
			a.unreviewed = nil
		}
		`},
	{file: "host/reduce/assign.go", at: "if o.slices[i].trees == nil", before: `if plant.On(plant.WrongTree) && j.rank == 1 && o.slices[i].owner == anyRoot {
			t = schedule.Star(t.Root, len(j.sites))
		}
		`},
	{file: "host/transport/queue.go", at: "if l.overtaking > mostOvertaking*l.first.size", after: " && !plant.On(plant.BarePriorities)"},
	{file: "host/transport/flight.go", at: "h.Badge = t.Parties.badgeOf(now, m, len(p.Sites) > 1)", after: `
		if plant.On(plant.ShareByHost) {
			h.Badge.Party += uint32(t.cfg.Self.ID)
		}`},
	{file: "relay/lane/rate/trial.go", at: "switch rise := met - before; {", before: `if plant.On(plant.FalseTie) {
			met = made
		}
		`},
	{file: "host/stream/send.go", at: "if o.stalled", after: " && !plant.On(plant.BusyStalls)"},
	{file: "host/collective/deferred.go", at: "all.count >= maxDeferred", after: " || plant.On(plant.BlindRetries)"},
	{file: "host/collective/dealing.go", at: "l.placement.Host(group, j.rank) == j.engine.transport.Self()", after: " && (!plant.On(plant.MoveLost) || j.LocalMember(group) == j.engine.transport.Self())"},
	{file: "host/collective/dealing.go", at: "clear(d.rounds)", after: `
		if plant.On(plant.MoveOutlivesView) {
			return true
		}`},
	{file: "host/reduce/moves.go", at: "!p.Alike(j.placement, group)", after: " && !plant.On(plant.MoveKeepsOpening)"},
	{file: "host/reduce/divert.go", at: "rank != to;", before: "!plant.On(plant.SkippedUntold) && "},
	{file: "host/reduce/charge.go", at: "if !sl.inDst", after: " || plant.On(plant.ChargeDropped)"},
	{file: "host/reduce/job.go", at: "type Job struct {", after: "\nstale map[[3]uint32]Message"},
	{file: "host/reduce/adding.go", at: "t.sum.Own = own.B", after: "\nt.plantAtSibling()"},
	{file: "host/collective/step.go", at: "o := &Op{step: s,", before: "src = s.plantFirstInput(group, src)\n"},
	{file: "host/reduce/slice.go", at: "sl.partials[m.from] = m.arrival()", before: "o.plantStale(&m)\n"},
	{file: "host/collective/elastic.go", at: "e.late.aborted = e.ledger.FirstStep()", before: "e.skipCatchingUp()\n"},
	{file: "host/collective/elastic.go", at: "again := s.suspend()", before: `if s.mayKeepExcludedInput() && s.voted && !s.detached {
			e.takeSeats(now)
			s.view, s.members, s.voted = e.seen.view, j.set, false
			s.advance(now)
			return
		}
		`},
	// Those who kept their results would never join in, and the hang would hide the bug.
	{file: "host/collective/rerun.go", at: "!slices.ContainsFunc(s.ops, used)", before: "!s.mayKeepExcludedInput() && "},
	{file: "host/commit/elastic/agenda.go", at: "n.standing.holds == e.Commits()+1", after: " || plant.On(plant.EarlyVote)"},
	// It needs no majority to leave sites out, so both sides of a partition go on.
	{file: "host/commit/elastic/delegate.go", at: "next, chosen := d.regroup(a, &g)", after: `
		if plant.On(plant.TwoMemberships) && !chosen && a.opened() && d.site.unheard != 0 {
			r := a.record.undecided().reseated(d.site.unheard, nil)
			next, chosen = e.views.Successor(r.draft(), d.memberNews(a))
		}`},
	{file: "host/naming/keeper.go", at: "k.later.Number > k.view.Number", after: " && !plant.On(plant.TwoMemberships) && !plant.On(plant.StaleView)"},
	{file: "proto/panel/record.go", at: "!e.lacks(v)", before: `plant.On(plant.StaleView) && v.Number > 0 && v.Number < e.View.Number {
			e.View = View{}
		}
		if `},
	{file: "host/naming/keeper.go", at: "k.passed || (len(", before: "plant.On(plant.NoCheck) || "},
	{file: "host/collective/batch.go", at: "case some[transport.Deferred]", after: " && !plant.On(plant.LostNotice)"},
	{file: "host/commit/notes.go", at: "return !lacking", after: " || plant.On(plant.NoCheck)"},
	{file: "proto/panel/anchor.go", at: "len(marks) != 16", after: " || plant.On(plant.NoAnchor)"},
	{file: "proto/panel/anchor.go", at: "mark == latest", after: " || plant.On(plant.AnyDisk)"},
	{file: "proto/panel/anchor.go", at: "v >= Claim", after: " && !plant.On(plant.StaleAnchor)"},
	{file: "host/naming/ending.go", at: "if e.done", after: " || plant.On(plant.NoFence)"},
	{file: "host/commit/elastic/assembly.go", at: "enough := len(a.members) >= a.minSites", after: " || plant.On(plant.TwoMemberships)"},
	{file: "host/commit/elastic/delegate.go", at: "since := d.inTouchSince", after: `
		if plant.On(plant.TwoMemberships) {
			since = time.Time{}
		}`},
	{file: "host/commit/elastic/delegate.go", at: "d.site.unheard.With(c.host.Site)\n\t\t}\n\t}", after: `
		if plant.On(plant.FalseSilence) && a.record.steps.Next%16 == 15 {
			d.site.unheard = d.site.unheard.With(a.members[0].seat.Site())
		}`},
	{file: "host/commit/elastic/reports.go", at: "(has || e.InReserve())", after: " && (s.seat != 0 || !plant.On(plant.NoReports))"},
	{file: "host/commit/elastic/member.go", at: "len(next.seats) == 0", before: "(", after: " || plant.On(plant.LostJob) && len(next.exits) > 0)"},
	{file: "host/commit/ledger.go", at: "f := h[i].Fault", after: `
		if plant.On(plant.ForgottenCause) && f.Exists() {
			f = Fault{Cause: Forgotten}
		}`},
	{file: "host/commit/fixed/reform.go", at: "at := r.spentAt()", before: `if plant.On(plant.LostUnvoted) && m.inView() && m.quorumLost(m.gone(m.view)) {
			m.failure = commit.Lost
		}
		`},
	{file: "host/succession/proposer.go", at: "func (p *Proposer) Wiped() bool {", after: `
		for _, required := range p.view.Panels {
			for _, v := range required.Voters {
				if saved := p.answered.saved(); plant.On(plant.LostByOneDisk) && saved.index(v) >= 0 && saved[saved.index(v)].Copy != v.Copy {
					return true
				}
			}
		}`},
	{file: "host/commit/elastic/assembly.go", at: "func (a *assembly) silent() mesh.SiteSet {", after: `
		if plant.On(plant.GraceHang) {
			return 0
		}`},
	{file: "host/commit/elastic/grace.go", at: "grace := d.host.cfg.Grace", after: `
		if plant.On(plant.ShortGrace) {
			grace /= 10
		}
		if plant.On(plant.GraceHang) && a.Audible != a.All {
			grace = 0
		}`},
	{file: "host/collective/grace.go", at: "!e.IsAt(l.Commits)", after: " || plant.On(plant.LateFetch)"},
	{file: "host/commit/fixed/round.go", at: "r.wakeAt(r.TurnAt)", after: `
		if plant.On(plant.NoQuorum) && r.parts[r.site].Voted && (unanimous || complained || d.Audible != d.All) {
			return commit.Fault{}, true
		}`},
	{file: "host/stream/receive.go", at: "s.makeReady(p)", before: `if plant.On(plant.LostChunk) && in.ready.Len() == 1 {
			in.read += uint64(len(p.data))
			p.data = nil
		}
		`},
	{file: "host/peers/peer.go", at: "alive := echo == p.challenge", before: `if plant.On(plant.YoungerStops) && p.isFormer(pkt.From) && dismissed == 0 {
			d.carrier.PostSigned(now, p, wire.Everyone, d.writeHello(now, p, 0, false, p.incarnation))
		}
		`},
	{file: "proto/wire/packet.go", at: "p.Payload = body[packetHeader+NonceSize:]", after: `
		if plant.On(plant.UncheckedBitFlip) && f.Class() != Control && p.Number%7 == 0 {
			body[len(body)-1] ^= 0x10
		}`},
	{file: "relay/forwarder.go", at: "f.Advance()", before: `if plant.On(plant.RelayBitFlip) && f.Class() != wire.Control && fw.stats.Delivered%7 == 0 {
			f.B[len(f.B)-1] ^= 0x10
		}
		`},
}
