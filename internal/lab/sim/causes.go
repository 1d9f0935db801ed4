package sim

import (
	"math"
	"slices"
	"time"

	"github.com/braid-net/braid/internal/host/commit"
	"github.com/braid-net/braid/internal/host/commit/elastic"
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
	never     = time.Duration(math.MinInt64 / 2)
)

// troubles holds the last moment at which each thing was wrong.
type troubles struct {
	sites  []siteTroubles
	links  [][]time.Duration
	places map[[2]int]time.Duration // by site and place: its host was without the state
	epochs map[*process]time.Time
}

type siteTroubles struct {
	lost     time.Duration // a host was without the state, through no fault of the job's
	beheaded time.Duration // that host was the first
	gaveUp   time.Duration // it was late, and a caller gave up its step
	cutOff   time.Duration // all its relays were failing, or a host's way to them, or one of its links
	relays   time.Duration // one of its relays, or the way to them, was failing

	frozen    time.Duration // some host had been stopped for half the job's patience
	frozenFor time.Duration // in the present spell
}

// membership is who the members were from some time on.
type membership struct {
	number uint64
	sites  mesh.SiteSet
	seen   time.Duration
	// usurped has those whose seats are held by a host that had been replaced by then. It must give the seat up.
	usurped mesh.SiteSet
}

func (j *elasticJob) patience() time.Duration {
	if j.cfg.Patience == 0 {
		return elastic.DefaultPatience
	}
	return j.cfg.Patience
}

func (j *elasticJob) startInspecting() {
	n := len(j.posts)
	j.troubles = troubles{sites: slices.Repeat([]siteTroubles{{lost: never, beheaded: never, gaveUp: never, relays: never, cutOff: never, frozen: never}}, n),
		places: map[[2]int]time.Duration{}, epochs: map[*process]time.Time{}}
	for range n {
		j.troubles.links = append(j.troubles.links, slices.Repeat([]time.Duration{never}, n))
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
		well := len(slices.DeleteFunc(slices.Clone(w.relayAt[site]), failing))
		if well < len(w.relayAt[site]) {
			s.relays = max(s.relays, w.now)
		}
		if well == 0 || slices.ContainsFunc(j.posts[site], func(m *machine) bool { return m.lanCut }) {
			s.relays, s.cutOff = max(s.relays, w.now), w.now
		}
		if slices.ContainsFunc(w.relayAt[site], func(m *machine) bool { return m.dark }) {
			s.relays = w.now + unnoticed
		}
		for to, l := range w.links[site][:len(j.posts)] {
			if l.cut || l.only[0] != nil || l.linkSpec != l.usual {
				j.troubles.links[site][to], j.troubles.links[to][site] = w.now, w.now
				s.cutOff, j.troubles.sites[to].cutOff = w.now, w.now
			}
		}
	}
}

func (j *elasticJob) inspectHosts(s *siteTroubles, hosts []*machine, period time.Duration) {
	now, stopped := j.world.now, time.Duration(0)
	for place, m := range hosts {
		if t := j.trainers[m]; t == nil || t.dead || t.leaving || t.past == nil {
			j.noteLost(m.site, place)
			if place == 0 {
				s.beheaded = now
			}
			continue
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

// noteLost takes in that a host is without the state.
func (j *elasticJob) noteLost(site mesh.Site, place int) {
	j.troubles.sites[site].lost, j.troubles.places[[2]int{int(site), place}] = j.world.now, j.world.now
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
// the site has a seat, or may get one by a decree that is under way: that would be its dead processes'. Nor if this host has been replaced.
func (j *elasticJob) witnessFetch(t *elasticTrainer) {
	p := t.past
	if j.onDuty(t) && !t.elastic.Behind() && !p.members().Has(t.site) && (p.proven[t.site] == 0 || p.decided > j.troubles.sites[t.site].lost) {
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
	is := membership{t.elastic.Changes(), t.elastic.Members(), now, 0}
	for _, seat := range t.elastic.Seats() {
		if !slices.EqualFunc(seat.Hosts, j.posts[seat.Site()], func(h mesh.Host, m *machine) bool { return h == m.host() }) {
			is.usurped = is.usurped.With(seat.Site())
		}
	}
	if len(p.memberships) == 0 {
		p.memberships, p.decided = append(p.memberships, is), now
	}
	if was := p.memberships[len(p.memberships)-1]; is.number > was.number {
		j.inspect(0)
		// A member that one change leaves alone can make the next at the same moment, and is then the first to hear of both.
		outlasted := is.number == was.number+2 && was.sites.Has(t.site) && j.cfg.MinSites <= 1
		for _, site := range (was.sites &^ is.sites).Sites() {
			last := is.sites == 0 && (!outlasted || site == t.site) // those are never given up for mere silence
			if !j.lostState(p, site) && !j.forfeited(p, site) && !was.usurped.Has(site) && (last || !(j.silenced(site, was.sites, p.decided) || j.missedGrace(p, site, was.sites))) {
				j.world.violate("site %d of %v was left out with no cause, as %v has heard", site, was.sites.Sites(), t.process)
			}
		}
		p.memberships, p.decided = append(p.memberships, is), now
	}
	if commits := t.core.Ledger().Commits(); commits > p.heardOf {
		p.heardOf, p.decided = commits, now
	}
}

// lostMostFirstHosts reports whether most first hosts have been without the state, of any members that there have been since the last commit. The rest then abort the open step.
func (j *elasticJob) lostMostFirstHosts(p *past) bool {
	since := slices.Max(append(pace{never}, p.pace...))
	for _, m := range slices.Backward(p.memberships) {
		// The view that aborts the step may also seat their new processes.
		gone := slices.DeleteFunc(m.sites.Sites(), func(site mesh.Site) bool { return j.troubles.sites[site].beheaded < min(p.proven[site], max(since, 0)) })
		if lost := 2*len(gone) > m.sites.Len(); lost || m.seen < since {
			return lost
		}
	}
	return false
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
		return s.expired
	case commit.Regrouped:
		always, ever, changed := p.membersSince(s.changesFrom)
		// Hosts that use no result early may have begun to sum without a silent site, while one of its own has used one.
		return (s.observed && (changed || j.silenced(f.Site, ever, s.begun))) || (s.roots.Has(f.Site) && !always.Has(f.Site))
	case commit.TooFew:
		always, ever, _ := p.membersSince(s.begun)
		able := slices.DeleteFunc(always.Sites(), func(site mesh.Site) bool { return j.lostState(p, site) || j.silenced(site, ever, s.begun) })
		return len(able) < j.cfg.MinSites || j.lostMostFirstHosts(p)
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
