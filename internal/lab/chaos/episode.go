package chaos

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/braid-net/braid/internal/lab/chaos/record"
	"github.com/braid-net/braid/internal/lab/scenario"
)

// An episode is a few overlapping faults. They are held until everything that
// can still advance has done so, and then undone until everything has.
type episode struct {
	blows []blow
	hold  time.Duration // before progress is demanded
}

// A blow is a fault and its timing.
type blow struct {
	record.Fault
	cue   *cue
	after time.Duration // the cue, or else the last blow
	brief time.Duration // if set, it is undone this soon, before the next blow
}

func (b blow) inLab() scenario.Fault {
	return scenario.Fault{Do: b.Do, Targets: b.Targets, Pct: b.Pct, Ms: b.Ms, Mbps: b.Mbps, Size: b.Size}
}

// A cue is a point in a step: the next event of some kind, in a job at a site.
type cue struct {
	kind      record.Kind
	job, site string
}

// drawer draws episodes for one cluster.
type drawer struct {
	*rand.Rand
	setup *record.Setup
	deck  []func() []blow
	// victim is the one site whose hosts an episode may kill. Killing more could
	// rightly lose a job, and leave nothing to check.
	victim record.Site
}

func drawEpisodes(setup *record.Setup, count int) (episodes []episode) {
	d := &drawer{Rand: rand.New(rand.NewPCG(setup.Seed, 2)), setup: setup}
	for range count {
		d.victim = d.site()
		e := episode{hold: d.upTo(time.Second)}
		if d.IntN(4) == 0 {
			e.hold += 4 * time.Second // past a deadline and its three seconds of grace
		}
		for range pick(d.Rand, 1, 2, 2, 3) {
			e.blows = append(e.blows, d.deal()()...)
		}
		episodes = append(episodes, e)
	}
	addDiskFaults(setup, episodes)
	return episodes
}

// deal draws without replacement, so that even a short run has most kinds of trouble.
func (d *drawer) deal() func() []blow {
	if len(d.deck) == 0 {
		d.deck = []func() []blow{
			d.relay, d.relay, d.flappingRelay, d.allRelays, d.strangers,
			d.hostKill, d.hostKill, d.hostSilence, d.controller, d.controllerThenLink,
			d.oneWay, d.chain, d.partition, d.partition, d.isolatedSite, d.badLinks, d.badLinks,
			d.sickRelay, d.sickRelay, d.sickHost, d.blackHole,
		}
		d.Shuffle(len(d.deck), func(i, k int) { d.deck[i], d.deck[k] = d.deck[k], d.deck[i] })
	}
	next := d.deck[0]
	d.deck = d.deck[1:]
	return next
}

func (d *drawer) upTo(most time.Duration) time.Duration { return time.Duration(d.Int64N(int64(most))) }
func (d *drawer) site() record.Site                     { return pick(d.Rand, d.setup.Sites...) }
func (d *drawer) stop() string {
	return pick(d.Rand, scenario.Kill, scenario.Pause, scenario.Isolate)
}

func (d *drawer) blow(do string, targets ...string) blow {
	return blow{Fault: record.Fault{Do: do, Targets: targets}, after: d.upTo(200 * time.Millisecond)}
}

// nearCommit times a blow to fall within a few message delays of a site's vote.
func (d *drawer) nearCommit(b blow, site string) blow {
	b.cue = &cue{record.Summed, pick(d.Rand, "patient", "hasty", "hasty"), site}
	b.after = d.upTo(pick(d.Rand, 5*time.Millisecond, 50*time.Millisecond))
	return b
}

// direction returns one direction of a link.
func (d *drawer) direction(link [2]string) string {
	from := d.IntN(2)
	return "link/" + link[from] + "/" + link[1-from]
}

// cut severs the links that a rule picks: in both directions, or in one.
func (d *drawer) cut(severed func(a, b string) bool) []blow {
	var targets []string
	oneWay := d.IntN(2) == 0
	for _, link := range d.setup.Links {
		switch a, b := link[0], link[1]; {
		case !severed(a, b):
		case oneWay:
			targets = append(targets, d.direction(link))
		default:
			targets = append(targets, "link/"+a+"/"+b, "link/"+b+"/"+a)
		}
	}
	if targets == nil {
		return nil
	}
	return []blow{d.blow(scenario.Cut, targets...)}
}

func (d *drawer) anyRelay() string {
	site := d.site()
	return fmt.Sprintf("relay/%s/%d", site.Name, d.IntN(site.Relays))
}

func (d *drawer) relay() []blow { return []blow{d.blow(d.stop(), d.anyRelay())} }

// flappingRelay comes back while resends are racing what it held.
func (d *drawer) flappingRelay() (blows []blow) {
	relay := d.anyRelay()
	for range 2 {
		b := d.blow(d.stop(), relay)
		b.brief = 1 + d.upTo(800*time.Millisecond)
		blows = append(blows, b)
	}
	return blows
}

func (d *drawer) allRelays() []blow { return []blow{d.blow(d.stop(), "relay/"+d.site().Name+"/*")} }

// strangers leaves two sites with one relay each, of different numbers, and
// makes the link between them the only way out of the first.
func (d *drawer) strangers() (blows []blow) {
	link := pick(d.Rand, d.setup.Links...)
	survivor := d.IntN(2)
	for _, site := range d.setup.Sites {
		if !slices.Contains(link[:], site.Name) {
			continue
		}
		var targets []string
		for n := range site.Relays {
			if n != survivor {
				targets = append(targets, fmt.Sprintf("relay/%s/%d", site.Name, n))
			}
		}
		blows, survivor = append(blows, d.blow(d.stop(), targets...)), 1-survivor
	}
	return append(blows, d.cut(func(a, b string) bool { return (a == link[0] || b == link[0]) && [2]string{a, b} != link })...)
}

// hostKill strikes before the site can have voted, or about when it does.
func (d *drawer) hostKill() []blow {
	which := pick(d.Rand, "*", fmt.Sprint(d.IntN(d.victim.Hosts)), fmt.Sprint(d.IntN(d.victim.Hosts)))
	b := d.nearCommit(d.blow(scenario.Kill, "host/"+d.victim.Name+"/"+which), d.victim.Name)
	if d.IntN(3) == 0 {
		b.cue.kind = record.Entered
	}
	if d.IntN(2) == 0 {
		b.brief = 1 + d.upTo(500*time.Millisecond) // it is back before anyone has missed it
	}
	return []blow{b}
}

func (d *drawer) hostSilence() []blow {
	host := pick(d.Rand, d.setup.Hosts()...)
	return []blow{d.nearCommit(d.blow(pick(d.Rand, scenario.Pause, scenario.Isolate), host.String()), host.Site)}
}

func (d *drawer) controller() []blow { return []blow{d.blow(d.stop(), "controller")} }

func (d *drawer) controllerThenLink() []blow {
	link := pick(d.Rand, d.setup.Links...)
	cut := d.cut(func(a, b string) bool { return [2]string{a, b} == link })
	cut[0].after = d.upTo(3 * time.Second)
	return append(d.controller(), cut...)
}

func (d *drawer) oneWay() []blow {
	return []blow{d.blow(scenario.Cut, d.direction(pick(d.Rand, d.setup.Links...)))}
}

// chain leaves only the links between neighbours, so that the ends are as far apart as can be.
func (d *drawer) chain() []blow {
	return d.cut(func(a, b string) bool { return slices.Index(siteNames, b)-slices.Index(siteNames, a) > 1 })
}

// partition cuts off a minority of the sites, or half of them.
func (d *drawer) partition() []blow {
	var side []string
	for _, i := range d.Perm(len(d.setup.Sites))[:1+d.IntN(len(d.setup.Sites)/2)] {
		side = append(side, d.setup.Sites[i].Name)
	}
	cut := d.cut(func(a, b string) bool { return slices.Contains(side, a) != slices.Contains(side, b) })
	return []blow{d.nearCommit(cut[0], side[0])}
}

func (d *drawer) isolatedSite() []blow {
	site := d.site().Name
	return []blow{d.nearCommit(d.blow(scenario.Isolate, "site/"+site), site)}
}

func (d *drawer) sickRelay() []blow { return d.illness(d.anyRelay()) }
func (d *drawer) sickHost() []blow  { return d.illness(pick(d.Rand, d.setup.Hosts()...).String()) }

func (d *drawer) illness(machine string) []blow {
	b := d.blow(pick(d.Rand, scenario.Loss, scenario.Delay, scenario.Slow, scenario.Starve), machine)
	switch b.Do {
	case scenario.Loss:
		b.Pct = between(d.Rand, 1, 5)
	case scenario.Delay:
		b.Ms = between(d.Rand, 30, 300)
	case scenario.Slow:
		b.Mbps = between(d.Rand, 10, 30)
	default:
		b.Pct = between(d.Rand, 50, 95)
	}
	return []blow{b}
}

func (d *drawer) blackHole() []blow {
	b := d.blow(scenario.MTU, d.direction(pick(d.Rand, d.setup.Links...)))
	b.Size = pick(d.Rand, 1280, 1300, 1400)
	return []blow{b}
}

func (d *drawer) badLinks() (blows []blow) {
	for range 2 {
		b := d.blow(pick(d.Rand, scenario.Loss, scenario.Corrupt, scenario.Duplicate, scenario.Reorder, scenario.Delay))
		for _, i := range d.Perm(len(d.setup.Links))[:1+d.IntN(len(d.setup.Links))] {
			b.Targets = append(b.Targets, d.direction(d.setup.Links[i]))
		}
		switch b.Do {
		case scenario.Loss:
			b.Pct = between(d.Rand, 2, 15)
		case scenario.Corrupt:
			b.Pct = between(d.Rand, 0.1, 2)
		case scenario.Delay:
			b.Ms = between(d.Rand, 20, 200)
		default:
			b.Pct = between(d.Rand, 2, 30)
		}
		blows = append(blows, b)
	}
	return blows
}
