package stage

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/braid-net/braid"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/panel"
)

var (
	forkSeeds = flag.Uint64("fork-seeds", 200, "how many seeds TestDrawnLaunchesLeaveOneRun tries") // with no quorum for a claim, about 1 in 30 forks
	firstFork = flag.Uint64("fork-first", 0, "the first of them")
)

// Relays are away in turn, one has a bad disk, hosts restart, and whole launches are frozen and replaced. The stage excuses no second run.
func TestDrawnLaunchesLeaveOneRun(t *testing.T) { drawLaunches(t, false) }

// Relays are added at any time, in place of the bad disk.
func TestDrawnLaunchesLeaveOneRunAsRelaysAreAdded(t *testing.T) { drawLaunches(t, true) }

func drawLaunches(t *testing.T, grows bool) {
	count := *forkSeeds
	if testing.Short() {
		count /= 30
	}
	for seed := *firstFork; seed < *firstFork+count; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r := rand.New(rand.NewPCG(seed, 62))
			Perform(t, 1+r.IntN(4), 1, func(s *Stage) {
				s.setRelays(1 + r.IntN(min(8/len(s.hosts), 6)))
				s.publish(2)
				s.letRelaysMeet()
				(&launcher{Stage: s, Rand: r, grows: grows, odds: []float64{0.15, 0.3, 0.6, 1}[r.IntN(4)], minSites: r.IntN(2), listed: 1 + r.IntN(len(s.hosts))}).play()
			})
		})
	}
}

// launcher draws what happens to one job's name.
type launcher struct {
	*Stage
	*rand.Rand
	minSites, listed int
	grows            bool
	odds             float64  // that a relay is sent away
	current          []*pupil // by site
	away             []panel.Address
}

func (l *launcher) play() {
	turns := 1 + l.IntN(6)
	site, id := mesh.Site(l.IntN(l.listed)), l.IntN(len(l.relays[0]))
	spoil, spoilAt := func() { l.emptyDisks(site, id) }, l.IntN(2*turns)
	var frozen []func()
	l.sendAway(l.drawAway())
	l.relaunch()
	for turn := range turns {
		time.Sleep(time.Duration(1+l.IntN(8)) * []time.Duration{time.Second, time.Second, 5 * time.Second}[l.IntN(3)])
		if turn < spoilAt && l.IntN(3) == 0 {
			spoil = l.copyDisk(site, id)
		}
		if l.grows {
			spoil = func() {}
		}
		switch l.IntN(4) {
		case 0:
			l.sendAway(l.drawAway())
		case 1:
			l.restartOne()
		default:
			frozen = append(frozen, l.freeze())
			l.sendAway(l.drawAway())
			l.mayGrow()
			l.relaunch()
		}
		if turn == spoilAt {
			l.Log("relay", site, id, "has a bad disk")
			spoil()
		}
	}
	time.Sleep(10 * time.Second)
	if spoilAt >= turns {
		spoil()
	}
	for _, wake := range frozen {
		killAll(l.current)
		wake()
		time.Sleep(8 * time.Second)
	}
	for _, a := range l.actors {
		a.Kill()
	}
	l.sendAway(nil)
	l.trainAll(l.job(len(l.hosts)))
}

func (l *launcher) job(sites int) braid.JobConfig { return elasticAt("abcd"[:sites], l.minSites) }

// freeze unplugs the present launch, one of whose hosts may crash first. It returns what brings that back, with the relays that it then had.
func (l *launcher) freeze() (wake func()) {
	away, cfg, crashed := l.away, l.job(len(l.current)), l.IntN(2*len(l.current))
	if crashed < len(cfg.Hosts) {
		l.crash(l.current[crashed])
	}
	plug := l.unplugAll(l.current...)
	return func() {
		l.sendAway(away)
		l.mayGrow()
		plug()
		if crashed < len(cfg.Hosts) {
			l.train(mesh.Site(crashed), 0, cfg)
		}
	}
}

// drawAway picks among the relays that were there last, and leaves one at each of the founders' sites.
func (l *launcher) drawAway() (away []panel.Address) {
	for _, r := range slices.Concat(l.relays...) {
		if l.Float64() < l.odds && !slices.Contains(l.away, r.Address) {
			away = append(away, r.Address)
		}
	}
	for _, own := range l.relays[:l.listed] {
		if !slices.ContainsFunc(own, func(r *stagedRelay) bool { return !slices.Contains(away, r.Address) }) {
			spared := own[l.IntN(len(own))].Address
			away = slices.DeleteFunc(away, func(a panel.Address) bool { return a == spared })
		}
	}
	return away
}

// mayGrow adds relays to some sites or to all, perhaps just as all that they had go away.
func (l *launcher) mayGrow() {
	if !l.grows || len(slices.Concat(l.relays...)) > 12 || l.IntN(2) == 0 {
		return
	}
	sites, away := (mesh.Below(len(l.hosts)) &^ mesh.SiteSet(l.IntN(2)*l.IntN(16))).Sites(), slices.Clone(l.away)
	for _, site := range sites[:l.IntN(2)*len(sites)] {
		for _, r := range l.relays[site] {
			away = append(away, r.Address)
		}
	}
	l.sendAway(away)
	count := 1 + l.IntN(5)
	l.Log(count, "relays are added at", sites)
	l.addRelays(count, sites...)
}

// sendAway silences just these relays. The others now see the ends of the processes that have died.
func (l *launcher) sendAway(away []panel.Address) {
	l.Log(time.Now().Format(time.TimeOnly), "away:", away)
	l.away = away
	for site := range l.relays {
		l.eachRelay(mesh.Site(site), nil, func(r *stagedRelay) { r.silent = slices.Contains(away, r.Address) })
	}
	for _, a := range l.actors {
		if a.Closed.Err() != nil {
			l.endLifeline(a)
		}
	}
}

// relaunch may give the hosts a cluster file from before the sites that they do not list.
func (l *launcher) relaunch() {
	old := l.current != nil && l.listed < len(l.hosts) && l.IntN(4) == 0
	l.Log(time.Now().Format(time.TimeOnly), "launch:", l.job(l.listed).Hosts, "MinSites", l.minSites, "old file", old)
	l.current = nil
	for site := range mesh.Site(l.listed) {
		if old {
			l.current = append(l.current, l.bootWithOldFile(site, 0, l.listed).train(l.job(l.listed), 0))
		} else {
			l.current = append(l.current, l.train(site, 0, l.job(l.listed)))
		}
	}
}

// restartOne may instead add a site to an elastic job, or have one leave.
func (l *launcher) restartOne() {
	site := l.IntN(min(len(l.current)+l.minSites, len(l.hosts)))
	l.Log(time.Now().Format(time.TimeOnly), "restart:", site)
	if site == len(l.current) {
		l.current = append(l.current, l.train(mesh.Site(site), 0, l.job(site+1)))
		return
	}
	l.crash(l.current[site])
	if l.minSites > 0 && l.IntN(2) == 0 {
		l.current[site] = &pupil{Actor: l.Boot(mesh.Site(site), 0)}
		return
	}
	l.current[site] = l.train(mesh.Site(site), 0, l.job(len(l.current)))
}
