package access

import (
	"slices"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

// How often work is reported and tables are gossiped.
const (
	BusyPeriod = 40 * time.Millisecond
	IdlePeriod = 500 * time.Millisecond
)

// HostLife is how long after its last report a host counts as running. A host that
// is frozen, or whose machine is lost, is still attached, yet must be replaceable.
const HostLife = 2 * IdlePeriod

// Client is the access of an endpoint or the controller. It reports its work to
// one home relay, which in return keeps it supplied with tables and plans.
type Client struct {
	*Set
	Table mesh.Table // ages are as of TableAt
	Plan  mesh.HeldPlan
	// Findings go out with every report.
	Findings mesh.Findings
	Revision uint32 // of the cluster file; likewise

	FirstBulletin wire.Serial   // that it heard,
	FirstClock    time.Duration // what that said,
	FirstAt       time.Time     // and when
	FirstAsked    time.Time     // when it first reported on the connection that brought that; zero if it had not

	TableAt   time.Time
	SiteClock time.Duration // what the bulletin that brought it said
	SiteLead  uint64        // and the life of the lead whose clock that is
	place     int           // spreads the site's clients over its relays
	inside    int           // the place of the relay that took the last chunk for a sibling
	home      *Relay
	agreed    time.Time // when the home last seemed well informed
	reported  time.Time
	busy      bool
	circle    circle
}

// NewClient returns the access of a site's place'th client.
func NewClient(site mesh.Site, sites int, relays []uint8, place int) *Client {
	// The first host speaks to all the others in every commit. In a large site that is kept off the lead.
	c := &Client{Set: New(site, sites, relays), Table: mesh.NewTable(sites), place: place + len(relays)/16}
	c.salt = uint32(place + 1)
	return c
}

// Widen makes room for at least so many sites.
func (c *Client) Widen(sites int) {
	c.Set.Widen(sites)
	c.Table = c.Table.Padded(sites)
}

// Receive validates a frame from a relay, and absorbs it if it is a status, a
// bulletin or a plan. It borrows the frame.
func (c *Client) Receive(now time.Time, relay uint8, f *wire.Frame) error {
	if err := f.Validate(); err != nil {
		return err
	}
	switch f.Kind() {
	case wire.KindBulletin:
		bulletin, err := wire.DecodeBulletin(f.Body(), len(c.Table))
		if err != nil {
			return err
		}
		c.Table, c.TableAt, c.SiteClock, c.SiteLead = bulletin.Table, now, bulletin.Clock, bulletin.Serial.Life
		if c.FirstAt.IsZero() {
			c.FirstBulletin, c.FirstClock, c.FirstAt = bulletin.Serial, bulletin.Clock, now
			if r := c.Relay(relay); r != nil {
				c.FirstAsked = r.homed
			}
		}
		c.SetWidths(bulletin.Table[c.site])
		c.checkHome(now)
	case wire.KindPlan:
		plan, age, err := wire.DecodePlan(f.Body())
		if err != nil {
			return err
		}
		c.Plan.Offer(now, plan, age)
	case wire.KindCheckup:
		question, err := wire.Decode[wire.Checkup](f.Body())
		if err != nil {
			return err
		}
		// This goes first, so that hearing the question counts as the relay's answer to it.
		if r := c.Relay(relay); r != nil {
			r.Send(now, question.Answered(f, wire.Vitals{}))
		}
	}
	return c.Heard(now, relay, f)
}

// checkHome moves on from a home that has long seemed cut off from the other
// relays: it lacks the row of a site that they reach, or both the lead and a plan.
func (c *Client) checkHome(now time.Time) {
	lead := c.Nth(0)
	informed := lead == nil || c.Plan.Live(now) || slices.Contains(c.Table[c.site].Relays, lead.ID)
	for to, row := range c.Table {
		informed = informed && (row.Age < mesh.RowLife || !c.Up(mesh.Site(to)))
	}
	if informed || c.agreed.IsZero() {
		c.agreed = now
	} else if now.Sub(c.agreed) > mesh.RowLife {
		c.place, c.agreed = c.place+1, now
	}
}

// ReportSoon makes a report due now.
func (c *Client) ReportSoon() { c.reported = time.Time{} }

// Report tells the home relay of the client's work, if a report is due.
func (c *Client) Report(now time.Time, busy bool, work func() mesh.Work) {
	period := IdlePeriod
	if busy || c.busy {
		period = BusyPeriod
	}
	home := c.Nth(c.place)
	if home == nil || (home == c.home && now.Sub(c.reported) < period) {
		return
	}
	c.home, c.reported, c.busy = home, now, busy
	if home.homed.IsZero() {
		home.homed = now
	}
	w := work()
	w.Diagnoses, w.Revision = c.Findings.Standing(now), c.Revision
	w.Builds = []mesh.Build{wire.OwnBuild()}
	home.Send(now, wire.With(wire.Header{Kind: wire.KindWork}, wire.AppendWork(nil, w)))
}

// Diagnoses returns what the client has found wrong, and what its site says of it.
func (c *Client) Diagnoses(now time.Time, self mesh.Subject) []mesh.Diagnosis {
	row := c.Table[c.site]
	row.Age += min(now.Sub(c.TableAt), mesh.NeverHeard)
	return c.Findings.Concerning(now, self, row)
}

// LinkUp reports whether a link works: the site's own as its relays say, and
// others as the table does.
func (c *Client) LinkUp(from, to mesh.Site) bool {
	if from == c.site {
		return c.Up(to)
	}
	return c.Table.Up(from, to)
}

// PathTo returns the shortest working path to a site, or nil. It shuns a link that the
// far site says is down, which may lead only to a relay that is cut off from that site.
func (c *Client) PathTo(to mesh.Site) []mesh.Site {
	undisputed := func(from, to mesh.Site) bool {
		return c.LinkUp(from, to) && (c.Table[to].Age >= mesh.RowLife || c.Table[to].Links[from].Up)
	}
	if path := c.Table.Shortest(c.site, to, undisputed); path != nil {
		return path
	}
	if path := c.Table.Shortest(c.site, to, c.LinkUp); path != nil {
		return path
	}
	// Along a chain of slow links, rows are old when they arrive. Where the chain has broken, a younger one says so.
	lastSeenUp := func(from, to mesh.Site) bool {
		return c.LinkUp(from, to) || (from != c.site && c.Table[from].Age < mesh.NeverHeard && c.Table[from].Links[to].Up)
	}
	if path := c.Table.Shortest(c.site, to, lastSeenUp); path != nil {
		return path
	}
	return c.Table.Shortest(c.site, to, func(from, to mesh.Site) bool {
		return lastSeenUp(from, to) || (from == c.site && c.onlyBySibling(to))
	})
}

// onlyBySibling reports whether the site has lanes to another, but only at relays that this client cannot hear. Any relay passes frames on to those.
func (c *Client) onlyBySibling(to mesh.Site) bool {
	unheard := func(id uint8) bool {
		r := c.Relay(id)
		return r != nil && !r.alive && !r.spared
	}
	return slices.ContainsFunc(c.Table[c.site].Relays, unheard) && !c.Up(to) && c.Table.Up(c.site, to) && c.Nth(0) != nil
}

// First returns the relay that should take a frame along a route, and whether
// there is credit for a chunk; nil if there is no way.
func (c *Client) First(route []mesh.Site, class wire.Class, avoid func(*Relay) bool) (*Relay, bool) {
	if len(route) > 1 {
		if r, room := c.Pick(route[1], class, avoid); r != nil || !c.onlyBySibling(route[1]) {
			return r, room
		}
	}
	fits := func(r *Relay) bool { return r.alive && (avoid == nil || !avoid(r)) }
	r := c.next(c.place, fits)
	if r != nil && len(route) == 1 && class.Base() == wire.Collective { // these may be most of a host's bytes, and a full card serves its connections alike
		r = c.next(c.inside+1, fits)
		c.inside = slices.Index(c.relays, r)
	}
	return r, r != nil && !Full(r.port, class) && (len(route) == 1 || r.spent(route[1], class) == 0)
}

// Firsts returns every relay that could take a frame along a route, those that would be chosen sooner first.
func (c *Client) Firsts(route []mesh.Site) (relays []*Relay) {
	first := c.place
	if len(route) > 1 {
		first = mesh.FirstLane(c.site, route[1], len(c.widths), len(c.relays))
	}
	anyRelay := len(route) == 1 || c.onlyBySibling(route[1])
	for i := range c.relays {
		if r := c.relays[(first+i)%len(c.relays)]; r.alive && (anyRelay || r.carries(route[1])) {
			relays = append(relays, r)
		}
	}
	return relays
}
