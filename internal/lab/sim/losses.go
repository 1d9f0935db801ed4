package sim

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/braid-net/braid/internal/host/collective"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/panel"
)

// A job may be lost with its first hosts or with its voters' disks, and only as promises 2 and 5 say.

// panels has the latest record that any disk has held of each of a job's runs.
type panels map[panel.RunID]panel.Record

// look asks a copy of a relay's disk.
func (m *machine) look(q panel.Question) panel.Answer {
	copied := m.disk.cached
	q.Verb = panel.Look
	return panel.NewAcceptor(m.site, uint8(m.id), &copied, rand.New(rand.NewPCG(0, 0))).Answer(q)
}

// readPanels is called whenever a machine stops, since only then can it lose its disk.
func (w *world) readPanels(stopping *machine) {
	if stopping.role != relayRole {
		return
	}
	for _, j := range w.jobs {
		j.panels.read(w, j.cfg)
	}
	if j := w.elastic; j != nil {
		j.panels.read(w, j.cfg)
	}
}

func (p panels) read(w *world, cfg collective.JobConfig) {
	q := panel.Question{Ticket: panel.Ticket{Name: xxh3.HashString(cfg.Name)}}
	for _, hosts := range cfg.Hosts {
		q.View.Firsts = append(q.View.Firsts, hosts[0])
	}
	for _, m := range slices.Concat(w.relayAt...) {
		for _, r := range m.look(q).Records {
			known := p[r.Run]
			if stamp := r.View.Stamp(); stamp.After(known.View.Stamp()) || (stamp == known.View.Stamp() && r.Accepted.After(known.Accepted)) {
				p[r.Run] = r
			}
		}
	}
}

// wiped returns the largest share of the job's latest panels whose relays have come back without their copies of the run.
func (p panels) wiped(w *world, cfg collective.JobConfig) (share float64) {
	p.read(w, cfg)
	if len(p) == 0 { // relays had the run only in memory
		return 1
	}
	for run, r := range p {
		for _, latest := range slices.Concat(r.View.Panels, r.Successor.Panels) {
			var gone, all int
			for _, v := range latest.Voters {
				all += latest.Weight(v)
				if m := w.relayAt[v.Site][v.Relay]; m.vitals.spoilt > 0 && !m.holds(run, v.Copy) {
					gone += latest.Weight(v)
				}
			}
			share = max(share, float64(gone)/float64(all))
		}
	}
	return share
}

func (m *machine) holds(run panel.RunID, id uint64) bool {
	return id != 0 && m.look(panel.Question{Ticket: panel.Ticket{Run: run}}).Voter.Copy == id
}

// disksExplainLoss reports whether over half of a job's panel have lost their disks while a host was down, or every relay in a cluster of one site.
// Both the panel that the job had and one that it should have had must say so: it could otherwise excuse itself, by choosing too few voters.
func (w *world) disksExplainLoss(p panels, cfg collective.JobConfig, sites mesh.SiteSet, commits pace, hostDown bool) bool {
	if w.excuses.onlyRelayForgot(commits.steady()) {
		return true
	}
	if !w.excuses.mayHaveLostCopies(sites, commits.steady()) {
		return false
	}
	share := p.wiped(w, cfg)
	sound := func(m *machine) bool { return m.vitals.spoilt == 0 }
	return (hostDown && share > 0.5) || (len(w.relayAt) == 1 && share == 1 && !slices.ContainsFunc(w.relayAt[0], sound))
}

// judgeLoss takes in that a host has been told that the job is lost. The others are told in their turn.
func (j *job) judgeLoss(t *trainer) {
	if !j.lost && !j.mayBeLost() {
		j.world.violate("%v was lost with no cause at %v", j, t.process)
	}
	j.lost = true
}

func (j *job) mayBeLost() bool {
	return j.outcomeIsUnknowable() || j.world.disksExplainLoss(j.panels, j.cfg, j.sites(), j.pace, j.someHostRestarted())
}

// outcomeIsUnknowable reports whether most first hosts have restarted and have yet to join again, every other site had voted, and a relay has failed.
func (j *job) outcomeIsUnknowable() bool {
	restarted := 0
	for _, hosts := range j.cfg.Hosts {
		first := j.trainers[j.world.hostAt[hosts[0].Site][hosts[0].ID]]
		switch {
		case first == nil:
			return false
		case first.dead || (!first.joined && first.lives > 1):
			restarted++
		case !j.siteVoted(first):
			return false
		}
	}
	return 2*restarted > len(j.cfg.Hosts) && j.world.excuses.mayHaveLostNotes(j.sites(), j.pace.steady())
}

// siteVoted reports whether all of a site's hosts have voted on its first host's open step.
func (j *job) siteVoted(first *trainer) bool {
	return first.attempt != nil && !slices.ContainsFunc(j.members, func(m *machine) bool {
		a := first.attempt.record.attempts[m]
		return m.site == first.site && (a == nil || !a.voted())
	})
}

// judgeLoss takes in that a host has been told that the elastic job is lost.
func (j *elasticJob) judgeLoss(t *elasticTrainer) {
	p := t.past
	if p == nil || p.lost {
		return
	}
	p.lost = true
	j.inspect(0)
	members := j.lastMembers(t)
	if !j.outcomeIsUnknowable(p, members) && !j.stateIsGone(p, members) &&
		!j.world.disksExplainLoss(j.panels, j.cfg, members, p.pace, j.someHostAway(p, members)) {
		j.world.violate("the job was lost with no cause at %v: its members were %v", t.process, members.Sites())
	}
}

// lastMembers returns the last that a lost job had. A change that only the dead had heard of is forgotten.
func (j *elasticJob) lastMembers(t *elasticTrainer) mesh.SiteSet {
	p, latest := t.past, t
	for _, m := range slices.Concat(j.posts...) {
		if other := j.trainers[m]; other != nil && other.past == p && !other.dead && !other.closed && other.elastic.Changes() > latest.elastic.Changes() {
			latest = other
		}
	}
	members := latest.elastic.Members()
	for _, m := range slices.Backward(p.memberships) {
		members = cmp.Or(members, m.sites)
	}
	return members
}

// keptState reports whether the host that has a group at a site has done so throughout.
func (j *elasticJob) keptState(p *past, site mesh.Site, group int) bool {
	lost, ever := j.troubles.places[[2]int{int(site), group % len(j.posts[site])}]
	return (!ever || lost < p.proven[site]) && !j.abortedReplay.Has(site) && !j.forfeited(p, site)
}

// outcomeIsUnknowable reports whether most members have lost their first hosts, all the rest had voted since the last commit, and a relay has failed.
func (j *elasticJob) outcomeIsUnknowable(p *past, members mesh.SiteSet) bool {
	survivors := slices.DeleteFunc(members.Sites(), func(site mesh.Site) bool { return !j.keptState(p, site, 0) })
	return 2*len(survivors) < members.Len() && j.world.excuses.mayHaveLostNotes(members, p.pace.steady()) && !slices.ContainsFunc(survivors, func(site mesh.Site) bool {
		a := j.trainers[j.posts[site][0]].attempt
		return a == nil || j.sealedAt(p, a.step.Number(), site, false) > j.world.now
	})
}

// stateIsGone reports whether some group's state is neither at a member nor at a site that was in the last commit.
func (j *elasticJob) stateIsGone(p *past, members mesh.SiteSet) bool {
	const dealt = 6 // groups, after which those of sites with up to three hosts come round together
	keepers, lastBegun := members, never
	if len(p.commits) > 0 {
		last := p.commits[len(p.commits)-1]
		keepers, lastBegun = keepers|last.members, p.step(last.step).begun
	}
	untold := func(site mesh.Site, group int) bool { // it has no reserve, and the last members gave up before they could hear that its state had come
		t, lost := j.trainers[j.posts[site][0]], j.troubles.places[[2]int{int(site), group % len(j.posts[site])}]
		return !members.Has(site) && lost >= lastBegun && t.fetchedAt > 0 && t.fetchedAt+helloTime > j.world.now
	}
	outdated := func(site mesh.Site, group int) bool { // it has no reserve, and has only ever had an older state
		place := group % len(j.posts[site])
		t, lost := j.trainers[j.posts[site][place]], j.troubles.places[[2]int{int(site), place}]
		if members.Has(site) || lost < lastBegun || t == nil || t.reached >= uint64(len(p.commits)) {
			return false
		}
		a := t.attempt // one that voted for the last commit may yet learn of it
		return a == nil || !a.step.Sealed() || a.step.Replayed() || a.step.Number() != p.commits[len(p.commits)-1].step
	}
	for group := range dealt {
		if !slices.ContainsFunc(keepers.Sites(), func(site mesh.Site) bool {
			return j.keptState(p, site, group) && !untold(site, group) && !outdated(site, group)
		}) {
			return true
		}
	}
	return false
}

// someHostAway reports whether a member's host has been down, or its site cut off from the others, since the job ran steadily.
func (j *elasticJob) someHostAway(p *past, members mesh.SiteSet) bool {
	return slices.ContainsFunc(members.Sites(), func(site mesh.Site) bool {
		s := &j.troubles.sites[site]
		return j.lostState(p, site) || (members.Len() > 1 && max(s.frozen, s.cutOff) > p.pace.steady())
	})
}
