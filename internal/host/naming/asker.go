package naming

import (
	"slices"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/panel"
)

// Config describes one host's dealings with relays, for one job.
type Config struct {
	Self    panel.Process
	Elastic bool
	Asker   uint64 // random, for each Founding and Keeper
	// Ask sends a question to a site's relays, with no promise. It adds the job's name and kind, and must not call back.
	Ask     func(mesh.Site, panel.Question)
	Cluster Cluster
	Paused  time.Duration // for how long the process had been, before it joined the job

	heir bool // see heir.go
}

// Cluster is what a host knows of its surroundings.
type Cluster interface {
	// Hosts returns how many each site has in the cluster file.
	Hosts() []int
	// RelaysOf lists a site's in the cluster file.
	RelaysOf(mesh.Site) []uint8
	// RelaysUp lists those that are said to be alive, or none if that is not known.
	RelaysUp(mesh.Site) []uint8
	// Revisions returns that of this host's cluster file, and the newest that any node is known to have.
	Revisions() (own, newest uint32)
	// RelaysOutdated reports whether a relay has answered with a newer file, which lists other relays.
	RelaysOutdated() bool
	// RelaysRevision returns the newest revision that is known to list the same relays as this host's file.
	RelaysRevision() uint32
	// PollGap returns how long the way to a site takes to afford a question that nothing waits for, and its answer.
	PollGap(time.Time, mesh.Site) time.Duration
}

func (c *Config) site() mesh.Site { return c.Self.Host.Site }

func (c *Config) everySite() mesh.SiteSet { return 1<<len(c.Cluster.Hosts()) - 1 }

// keepers returns the sites whose relays keep a run's record: an elastic one may move to any, and one site alone may have but one disk.
func (c *Config) keepers(v panel.View, elastic bool) mesh.SiteSet {
	sites := v.Sites().With(c.site())
	if elastic || len(v.Seats) == 1 {
		return sites | c.everySite()
	}
	for _, site := range v.Sites().Sites() {
		sites |= sitesOf(c.registrars(site))
	}
	return sites
}

// Wait says what something is waiting for. The zero value is nothing.
type Wait struct {
	Site   mesh.Site
	For    string        // follows the site's name in an error
	Relays []panel.Voter // if it is for relays; the first is of that site
}

// Exists reports whether it is waiting.
func (w Wait) Exists() bool { return w.For != "" }

func (w Wait) or(other Wait) Wait {
	if w.Exists() {
		return w
	}
	return other
}

// awaitRelays returns no wait if there are none.
func awaitRelays(purpose string, relays []relay) (w Wait) {
	for _, r := range relays {
		w = Wait{relays[0].site, "more relays must answer before " + purpose, append(w.Relays, panel.Voter{Site: r.site, Relay: r.id})}
	}
	return w
}

const (
	// A question is repeated after a gap that doubles. The least is for a LAN, and the most is also the time between polls.
	leastGap, mostGap = 15 * time.Millisecond, 500 * time.Millisecond
	// wideGap is the least for a question to other sites.
	wideGap = 125 * time.Millisecond
	// patience is how long a relay is waited for, while others of its site answer.
	patience = 2 * time.Second
)

// asker numbers and repeats one kind of question.
type asker struct {
	cfg    *Config
	id     uint64
	number uint64 // of the last round of questions
	due    time.Time
	gap    time.Duration
	// elapsed adds up the gaps in which this site's relays answered. So it stands still while this host is paused or cut off.
	elapsed time.Duration
	inTouch bool
}

// hurry makes the next round due at once, and the one after it soon.
func (a *asker) hurry() { a.due, a.gap = time.Time{}, 0 }

// round reports whether one is due, and if so begins it.
func (a *asker) round(now time.Time, least time.Duration) bool {
	if now.Before(a.due) {
		return false
	}
	if a.inTouch {
		a.elapsed += a.gap
	}
	a.gap = min(max(2*a.gap, least), mostGap)
	a.number, a.due, a.inTouch = a.number+1, now.Add(a.gap), false
	return true
}

func (a *asker) ask(sites mesh.SiteSet, verb panel.Verb, run panel.RunID, q panel.Question) {
	q.Ticket = panel.Ticket{Run: run, Verb: verb, Asker: a.id, Number: a.number}
	for _, site := range sites.Sites() {
		a.cfg.Ask(site, q)
	}
}

// takes reports whether an answer is to this asker.
func (a *asker) takes(answer *panel.Answer) bool {
	if answer.Asker != a.id {
		return false
	}
	a.inTouch = a.inTouch || answer.Voter.Site == a.cfg.site()
	return true
}

type relay struct {
	site mesh.Site
	id   uint8
}

func relayOf(v panel.Voter) relay { return relay{v.Site, v.Relay} }

// attendance has the relays that have answered.
type attendance map[relay]firstAnswer

type firstAnswer struct {
	at   time.Duration // by asker.elapsed
	life uint64
}

func (t attendance) has(r relay) bool { return t[r].life != 0 }

// restarted reports whether a voter has answered in another life than a panel lists.
func (t attendance) restarted(v panel.Voter) bool {
	return t.has(relayOf(v)) && t[relayOf(v)].life != v.Life
}

func (t attendance) note(a *asker, v panel.Voter) {
	if !t.has(relayOf(v)) {
		t[relayOf(v)] = firstAnswer{a.elapsed, v.Life}
	}
}

// awaited returns those of a site's relays that are worth waiting for: all until one has answered, and then, for a while,
// those that are up. That finds more voters, and more news. It is never what makes answers enough.
func (t attendance) awaited(a *asker, site mesh.Site) []relay {
	up, some := a.cfg.Cluster.RelaysUp(site), false
	for r, first := range t {
		if r.site == site && a.elapsed-first.at >= patience {
			return nil
		}
		some = some || r.site == site
	}
	return without(a.cfg.relaysOf(mesh.SetOf(site)), func(r relay) bool { return t.has(r) || (some && len(up) > 0 && !slices.Contains(up, r.id)) })
}

func earlier(a, b time.Time) time.Time {
	if b.Before(a) {
		return b
	}
	return a
}
