package sim

import (
	"math"
	"slices"
	"strings"
	"time"

	"github.com/braid-net/braid/internal/host/commit"
	"github.com/braid-net/braid/internal/proto/mesh"
)

// Every abort, exclusion and loss of an elastic job must have a cause. The judge finds the causes by
// looking at the machines and links themselves, and never by asking the job whom it has not heard.

const (
	inspectEvery = 10 * time.Millisecond
	// aftermath is how long traffic may still be held up once a relay or link is well again: lanes are dialled and probed anew.
	aftermath = 5 * time.Second
	// It lasts longer by unnoticed if a relay has lost power. Its partner gives it up after six seconds, and looks for it again every two.
	unnoticed = 3 * time.Second
	// relearnTime is ample for a delegate to hear of a relay's new life, and for the other members to vouch for that.
	relearnTime = 2 * time.Second
	// panelTime is how long a sole member counts on a relay that is silent.
	panelTime = 10 * time.Second
	never     = time.Duration(math.MinInt64 / 2)
)

// troubles holds the last moment at which each thing was wrong.
type troubles struct {
	sites  []siteTroubles
	links  [][]time.Duration
	cuts   [][]time.Duration // the link was cut, or narrowed to two relays
	spoke  [][]time.Duration // unlike the others: all had been well between two members' first hosts for relearnTime
	relays map[*machine]relayTroubles
	epochs map[*process]time.Time
}

type relayTroubles struct {
	lives     int
	failed    time.Duration
	began     time.Duration // to fail, with no break of relearnTime since
	restarted bool          // and it has not been well for relearnTime since
	strange   time.Duration // that was so
}

func (t *troubles) noteRelay(m *machine, now time.Duration, failing bool) {
	r, seen := t.relays[m]
	if !seen {
		r = relayTroubles{lives: 1, failed: never, strange: never}
	}
	if m.lives > r.lives {
		r.lives, r.restarted, failing = m.lives, true, true
	}
	if failing {
		if now-r.failed >= relearnTime {
			r.began = now
		}
		r.failed = now
	}
	r.restarted = r.restarted && now-r.failed < relearnTime
	if r.restarted {
		r.strange = now
	}
	t.relays[m] = r
}

// countRelays returns how many of a site's may have had a life that its first host did not know at some time, and how many have been well since.
func (j *elasticJob) countRelays(site mesh.Site, since time.Duration) (restarted, well int) {
	for _, m := range j.world.relayAt[site] {
		if r := j.troubles.relays[m]; r.strange >= since {
			restarted++
		} else if r.failed+aftermath < since {
			well++
		}
	}
	return restarted, well
}

type siteTroubles struct {
	lost     time.Duration // a host was without the state, through no fault of the job's
	beheaded time.Duration // that host was the first
	decided  time.Duration // when the job had last decided anything, as that began
	away     time.Duration // its first host was no member, or was stopped or cut off
	halved   time.Duration // that, or half of its relays were failing or strange at once
	blind    time.Duration // that, or all were
	reigned  time.Duration // unlike the others: it was the sole member, and was not blind
	known    time.Duration // unlike the others: its first host had been in touch with every site's relays for relearnTime
	relays   time.Duration // one of them, or the way to them, was failing

	frozen    time.Duration // some host had been stopped for half the job's patience
	frozenFor time.Duration // in the present spell
}

// membership is who the members were from some time on.
type membership struct {
	number uint64
	sites  mesh.SiteSet
	seen   time.Duration
}

func (j *elasticJob) patience() time.Duration {
	if j.cfg.Patience == 0 {
		return commit.DefaultElasticPatience
	}
	return j.cfg.Patience
}

func (j *elasticJob) startInspecting() {
	n := len(j.posts)
	j.troubles = troubles{sites: slices.Repeat([]siteTroubles{{lost: never, beheaded: never, reigned: never, known: never, relays: never, frozen: never}}, n),
		relays: map[*machine]relayTroubles{}, epochs: map[*process]time.Time{}}
	for range n {
		for _, table := range []*[][]time.Duration{&j.troubles.links, &j.troubles.cuts, &j.troubles.spoke} {
			*table = append(*table, slices.Repeat([]time.Duration{never}, n))
		}
	}
	var again func()
	again = func() {
		j.inspect(inspectEvery)
		j.world.after(inspectEvery, again)
	}
	j.world.after(0, again)
}

// inspect notes all that is wrong now, and has been for so long.
func (j *elasticJob) inspect(period time.Duration) {
	w := j.world
	for site := range j.posts {
		s := &j.troubles.sites[site]
		j.inspectHosts(s, j.posts[site], period)
		failing := func(m *machine) bool {
			return !m.running() || m.process.paused || m.lanCut || m.wanCut || m.estranged != nil || m.tamper > 0 ||
				m.process.relay.draining || j.troubles.jumped(m.process) > 0
		}
		doubtful := 0
		for _, m := range w.relayAt[site] {
			unwell := failing(m)
			if unwell {
				s.relays = max(s.relays, w.now)
			}
			j.troubles.noteRelay(m, w.now, unwell)
			if w.now-j.troubles.relays[m].failed < relearnTime {
				doubtful++
			}
		}
		if s.away == w.now || 2*doubtful >= len(w.relayAt[site]) {
			s.halved = w.now
		}
		if s.away == w.now || doubtful == len(w.relayAt[site]) {
			s.blind = w.now
		} else if j.trainers[j.posts[site][0]].elastic.Members() == mesh.SetOf(mesh.Site(site)) {
			s.reigned = w.now
		}
		if slices.ContainsFunc(j.posts[site], func(m *machine) bool { return m.lanCut }) {
			s.relays = max(s.relays, w.now)
		}
		if slices.ContainsFunc(w.relayAt[site], func(m *machine) bool { return m.dark }) {
			s.relays = w.now + unnoticed
		}
		for to, l := range w.links[site][:len(j.posts)] {
			if l.cut || l.only[0] != nil {
				j.troubles.cuts[site][to], j.troubles.cuts[to][site] = w.now, w.now
			}
			if l.cut || l.only[0] != nil || l.linkSpec != l.usual {
				j.troubles.links[site][to], j.troubles.links[to][site] = w.now, w.now
			}
		}
	}
	for a, spoke := range j.troubles.spoke {
		since := w.now - relearnTime
		inTouch := j.troubles.sites[a].away < since
		for b := range spoke {
			well := !j.wayFailed(mesh.Site(a), mesh.Site(b), since)
			inTouch = inTouch && (well || a == b)
			if max(j.troubles.sites[a].away, j.troubles.sites[b].away) < since && well {
				spoke[b] = w.now
			}
		}
		if inTouch {
			j.troubles.sites[a].known = w.now
		}
	}
}

func (j *elasticJob) inspectHosts(s *siteTroubles, hosts []*machine, period time.Duration) {
	now, stopped := j.world.now, time.Duration(0)
	for place, m := range hosts {
		if t := j.trainers[m]; t == nil || t.dead || t.leaving || t.past == nil {
			s.lost = now
			if place == 0 {
				s.beheaded, s.away = now, now
			}
			continue
		} else if place == 0 && (m.process.paused || m.lanCut || t.elastic.Behind()) {
			s.away = now
		}
		if t := j.trainers[m]; place == 0 && s.beheaded < t.past.proven[t.site] {
			s.decided = t.past.decided
		}
		stopped = max(stopped, j.troubles.jumped(m.process))
		if m.process.paused {
			stopped = max(stopped, period)
		}
	}
	s.frozenFor += stopped
	if stopped == 0 {
		s.frozenFor = max(s.frozenFor-period, 0) // pauses that follow each other closely add up
	} else if s.frozenFor >= j.patience()/2 {
		s.frozen, s.frozenFor = now, j.patience()/2
	}
}

// jumped returns how far a process's clock has jumped since the last call. To the process that is a pause.
func (t *troubles) jumped(p *process) time.Duration {
	before, known := t.epochs[p]
	t.epochs[p] = p.epoch
	if !known {
		return 0
	}
	return p.epoch.Sub(before)
}

// lostState reports whether a host of the site has been without the state since all last had it.
func (j *elasticJob) lostState(p *past, site mesh.Site) bool {
	return j.troubles.sites[site].lost >= p.proven[site]
}

// witnessFetch notes that all the site's hosts have had the state since this one asked for it. Not so if
// the site has a seat, or may get one by a decree that is under way: that would be its dead processes'.
func (j *elasticJob) witnessFetch(t *elasticTrainer) {
	p := t.past
	if !t.elastic.Behind() && !p.members().Has(t.site) && (p.proven[t.site] == 0 || p.decided > j.troubles.sites[t.site].lost) {
		p.prove(t.site, t.behindAt)
	}
}

func (p *past) prove(site mesh.Site, since time.Duration) {
	p.proven[site] = max(p.proven[site], since)
}

// wayFailed reports whether anything on the way between two sites has failed since a time.
func (j *elasticJob) wayFailed(a, b mesh.Site, since time.Duration) bool {
	t := &j.troubles
	last := max(t.sites[a].relays, t.sites[b].relays, t.links[a][b])
	if j.world.links[a][b].usual.capacity == 0 { // the way is through other sites
		for site := range t.sites {
			last = max(last, t.sites[site].relays, slices.Max(t.links[site]))
		}
	}
	return last+aftermath >= since
}

// silenced reports whether, since a time, faults can have kept a host from its site, or the site from most members.
func (j *elasticJob) silenced(site mesh.Site, members mesh.SiteSet, since time.Duration) bool {
	s := &j.troubles.sites[site]
	cutOff := 0
	for _, other := range members.Sites() {
		if other != site && j.wayFailed(site, other, since) {
			cutOff++
		}
	}
	return s.frozen+j.patience() >= since || s.relays+aftermath >= since || 2*cutOff >= members.Len()
}

// witnessMembers judges what a host has heard of the members, if it is the first to.
func (j *elasticJob) witnessMembers(t *elasticTrainer) {
	p, now := t.past, j.world.now
	is := membership{t.elastic.Changes(), t.elastic.Members(), now}
	if len(p.memberships) == 0 {
		p.memberships, p.decided = append(p.memberships, is), now
	}
	if was := p.memberships[len(p.memberships)-1]; is.number > was.number {
		j.inspect(0)
		// A member that one change leaves alone can make the next at the same moment, and is then the first to hear of both.
		outlasted := is.number == was.number+2 && was.sites.Has(t.site) && j.cfg.MinSites <= 1
		for _, site := range (was.sites &^ is.sites).Sites() {
			last := is.sites == 0 && (!outlasted || site == t.site) // those are never given up for mere silence
			if !j.lostState(p, site) && (last || !j.silenced(site, was.sites, p.decided)) {
				j.world.violate("site %d of %v was left out with no cause, as %v has heard", site, was.sites.Sites(), t.process)
			}
		}
		p.memberships, p.decided = append(p.memberships, is), now
	}
	if commits := t.core.Ledger().Commits(); commits > p.heardOf {
		p.heardOf, p.decided = commits, now
	}
}

// judgeLoss allows a job to be lost if every member has lost a host's state, or most of them their first hosts'.
// Half will do if the relays that would know whether that half has gone on alone may have forgotten. So will none, if a sole member's all have.
func (j *elasticJob) judgeLoss(t *elasticTrainer) {
	p := t.past
	if p == nil || p.lost {
		return
	}
	p.lost = true
	j.inspect(0)
	// A change that only the dead had heard of is forgotten.
	latest := t
	for _, m := range slices.Concat(j.posts...) {
		if other := j.trainers[m]; other != nil && other.past == p && !other.dead && !other.closed && other.elastic.Changes() > latest.elastic.Changes() {
			latest = other
		}
	}
	members := latest.elastic.Members()
	beheaded := j.beheaded(p, members)
	if 2*beheaded == members.Len() && j.relaysMayHaveForgotten(p, members) {
		return
	}
	if members.Len() == 1 && j.lostEveryRelay(p, members.Sites()[0]) && !j.mayHearARelay(p, members.Sites()[0]) {
		return
	}
	if members.Len() == 1 && j.lostOnlyRelay(p, members.Sites()[0]) && j.lacksWitnesses(p, members.Sites()[0]) {
		return
	}
	if 2*beheaded <= members.Len() && slices.ContainsFunc(members.Sites(), func(site mesh.Site) bool { return !j.lostState(p, site) }) {
		j.world.violate("the job was lost with no cause at %v: its members were %v", t.process, members.Sites())
	}
}

// beheaded counts the members whose first hosts have been without the state.
func (j *elasticJob) beheaded(p *past, members mesh.SiteSet) int {
	return len(slices.DeleteFunc(members.Sites(), func(site mesh.Site) bool { return j.troubles.sites[site].beheaded < p.proven[site] }))
}

// relaysMayHaveForgotten reports whether no site's relays can tell the members that have their first hosts what the others have done.
func (j *elasticJob) relaysMayHaveForgotten(p *past, members mesh.SiteSet) bool {
	t := &j.troubles
	gone := slices.DeleteFunc(members.Sites(), func(site mesh.Site) bool { return t.sites[site].beheaded < p.proven[site] })
	for _, survivor := range (members &^ mesh.SetOf(gone...)).Sites() {
		since := j.lastVouched(p, survivor, gone)
		if restarted, well := j.countRelays(survivor, since); restarted <= well || t.sites[survivor].halved < since {
			return false
		}
		for _, site := range gone {
			if restarted, well := j.countRelays(site, since); restarted < max(well, 1) && !j.neverMet(survivor, site, since) {
				return false
			}
		}
	}
	return true
}

// lostEveryRelay reports whether, since the job last decided anything, a site's several relays have all failed at once, and some has restarted.
func (j *elasticJob) lostEveryRelay(p *past, site mesh.Site) bool {
	restarted, well := j.countRelays(site, p.decided)
	return len(j.world.relayAt[site]) > 1 && restarted > 0 && well == 0 && j.troubles.sites[site].blind >= p.decided
}

// lostOnlyRelay reports whether a site has one, which has restarted since the job last decided anything.
func (j *elasticJob) lostOnlyRelay(p *past, site mesh.Site) bool {
	restarted, _ := j.countRelays(site, p.decided)
	return len(j.world.relayAt[site]) == 1 && restarted == 1
}

// lacksWitnesses reports whether, of some other site's relays, a sole member can have known no more than half in their present lives.
// Restarts with a calm spell between them are no cause.
func (j *elasticJob) lacksWitnesses(p *past, site mesh.Site) bool {
	since := max(p.decided, j.troubles.sites[site].known)
	if own, _ := j.countRelays(site, since); own == 0 && len(j.world.relayAt) > 1 {
		return false
	}
	for other, relays := range j.world.relayAt {
		restarted, _ := j.countRelays(mesh.Site(other), since)
		if mesh.Site(other) != site && (2*restarted >= len(relays) || j.neverMet(site, mesh.Site(other), since)) {
			return true
		}
	}
	return len(j.world.relayAt) == 1
}

// mayHearARelay reports whether one that a sole member still counts on, or half of its site's, have not restarted, and are only silent.
func (j *elasticJob) mayHearARelay(p *past, site mesh.Site) bool {
	silent := 0
	for _, m := range j.world.relayAt[site] {
		r := j.troubles.relays[m]
		if !m.running() || r.strange >= p.decided {
			continue
		}
		silent++
		if r.failed-r.began < panelTime && r.began+relearnTime > p.memberships[len(p.memberships)-1].seen {
			return true
		}
	}
	return 2*silent >= len(j.world.relayAt[site])
}

// lastVouched returns when a survivor was last sure to be in touch with all the first hosts that have gone since.
func (j *elasticJob) lastVouched(p *past, survivor mesh.Site, gone []mesh.Site) time.Duration {
	since := j.world.now
	for _, site := range gone {
		since = min(since, max(min(j.troubles.sites[site].decided, p.decided), j.troubles.spoke[survivor][site]))
	}
	return since
}

// neverMet reports whether the way to a site was cut, and has not been well for long enough since one of its relays started.
func (j *elasticJob) neverMet(from, site mesh.Site, since time.Duration) bool {
	t := &j.troubles
	cut := t.cuts[from][site]
	if j.world.links[from][site].usual.capacity == 0 { // the way is through other sites
		cut = slices.Max(slices.Concat(t.cuts[from], t.cuts[site]))
	}
	restarted, _ := j.countRelays(site, t.spoke[from][site])
	return cut+aftermath >= since && restarted > 0
}

// mayYield reports whether a host may be told that another founding goes on. One of the oldest may be only if its site has lost its state.
func (j *elasticJob) mayYield(t *elasticTrainer) bool {
	return len(j.pasts) > 1 && t.past != nil && (t.past.earlier > 0 || j.lostState(t.past, t.site))
}

func (p *past) members() mesh.SiteSet { return p.memberships[len(p.memberships)-1].sites }

// membersSince returns the sites that have been members throughout, and at all, and whether that has changed.
func (p *past) membersSince(since time.Duration) (always, ever mesh.SiteSet, changed bool) {
	always = ^always
	for _, m := range slices.Backward(p.memberships) {
		always, ever = always&m.sites, ever|m.sites
		if m.seen < since {
			break
		}
		changed = true
	}
	return always, ever, changed
}

// abortHasCause reports whether the reason that a host was given for an abort is true.
func (j *elasticJob) abortHasCause(p *past, step uint64, f commit.Fault) bool {
	j.inspect(0)
	s := p.step(step)
	switch f.Cause {
	case commit.Requested:
		return s.asked.Has(f.Site)
	case commit.Late, commit.Silent:
		return s.expired || strings.Contains(f.Detail, "too far behind")
	case commit.Regrouped:
		always, _, changed := p.membersSince(s.changesFrom)
		return (changed && s.observed) || (s.roots.Has(f.Site) && !always.Has(f.Site))
	case commit.TooFew:
		always, ever, _ := p.membersSince(s.begun)
		able := slices.DeleteFunc(always.Sites(), func(site mesh.Site) bool { return j.lostState(p, site) || j.silenced(site, ever, s.begun) })
		return len(able) < j.cfg.MinSites
	}
	return false
}

// exclusionHasCause reports whether a host was rightly told that it must catch up. A member's
// site must have been left out. One that replays may lose a host, or the members that served it.
func (j *elasticJob) exclusionHasCause(a *elasticAttempt) bool {
	j.inspect(0)
	p, site := a.trainer.past, a.trainer.site
	always, ever, changed := p.membersSince(p.proven[site])
	switch {
	case j.lostState(p, site):
		return true
	case !a.step.Replayed():
		return !always.Has(site)
	}
	// With no member that has the state, nobody can serve a replay or decide a change, and the job is rightly lost: see judgeLoss.
	doomed := !slices.ContainsFunc(p.members().Sites(), func(member mesh.Site) bool { return !j.lostState(p, member) })
	return changed || doomed || j.silenced(site, ever, p.proven[site])
}
