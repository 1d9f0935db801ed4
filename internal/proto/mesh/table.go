package mesh

import (
	"cmp"
	"slices"
	"time"
)

// Table is the network as last heard, with one row for each site. Each site's
// lead relay writes its own row and gossips it to its neighbours, with the rows that they lack.
type Table []Row

// Row is one site's report on itself.
type Row struct {
	Age    time.Duration `wire:"-"` // since the site wrote it; NeverHeard if it has not
	Links  []Link        // its outgoing trunks, by far site
	Relays []uint8       // the relays that are alive, ascending
	Sick   []uint8       // those that other sites should send nothing to, while they have a choice
	Hosts  HostSet       // the hosts that are reporting
	Sent   Sent          `wire:"amount"`  // by those relays since they started; only for operators
	Work   Work          `wire:"message"` // what its endpoints have yet to send
	Ended  []Ended       `most:"256"`     // the processes of its hosts that have ended lately
	Wills  []Will        `most:"8"`       // that they have left
	Uplink Uplink        // what all its links together can carry, in chunk bytes as Link.Capacity is

	// Unheard has the sites whose own gossip is overdue here. Other sites pass their rows on.
	Unheard SiteSet

	// Restarted has the hosts that have started again since the last of their processes in Ended, even if they are not reporting.
	Restarted HostSet

	// Garbled has the sites whose gossip keeps arriving damaged. Their lanes look for other partners.
	Garbled SiteSet

	// Loads has the relays that have been full, or have a queue: up to MaxLoads of them.
	Loads []RelayLoad `most:"64"`

	// Ties has its links that share a haul with another. Floods are how those are found, and none begins beside a link that is Probing.
	Ties    []Tie     `most:"32"`
	Uses    []HaulUse `most:"32"`
	Floods  []Flood   `most:"32"`
	Probing SiteSet

	Tariff Tariff
	Spent  Money // by its relays on its links, since they started; only for operators

	// Sealed is the encoding that the row arrived in, less its age; nil at its author.
	Sealed []byte `wire:"-"`
}

// Valid implements wire.Limited.
func (r *Row) Valid() bool {
	return len(r.Links) <= MaxSites && max(len(r.Relays), len(r.Sick)) <= MaxRelays
}

// Moved reports whether a plan on the old row would be a poor one for this.
func (r Row) Moved(old Row) bool {
	const most = 1.1
	near := func(a, b float64) bool { return a <= most*b && b <= most*a }
	return !near(r.Uplink.Out, old.Uplink.Out) || !near(r.Uplink.In, old.Uplink.In) || !slices.Equal(r.Ties, old.Ties) || !r.Tariff.Equal(old.Tariff) ||
		!slices.EqualFunc(r.Links, old.Links, func(a, b Link) bool { return near(a.Capacity, b.Capacity) })
}

// NeverHeard is the age of a row that no one has written.
const NeverHeard = time.Hour

// Link is one direction of a trunk, as its lanes measure it.
type Link struct {
	Up    bool
	Full  bool          // the lanes see a queue on the link, so Rate is all there is
	Width uint8         // lanes that carry its traffic; the rest stand by
	RTT   time.Duration // with no queue
	// Lag is what jitter, and other tenants' queue and overflow, add to a chunk's way over a busy link.
	Lag  time.Duration
	Wait time.Duration // how long a chunk now waits at the relay
	Loss float64       `wire:"share"` // share of packets lost at random
	// Capacity is the chunk bytes a second that the link carried when last
	// full or probed. It does not fall merely because the link is underfed.
	Capacity float64
	Whole    float64 // what it would carry without its other tenants; 0 unless they fill it
	Rate     float64 // chunk bytes a second delivered just now

	Inbound Defects // seen lately in the other direction, which only this end can tell
	QueueMs uint8   // that its packets meet on the way, full or not
}

// AssumedCapacity stands in for a link's until it has been measured. It is low, since
// too much would flood a slow link, while too little only slows the first moments.
const AssumedCapacity = 2.5e6

// AnswerBytes is about what a lone frame costs the link in the other direction, in a lane's acknowledgements.
const AnswerBytes = 200

// CapacityOrAssumed never returns zero.
func (l Link) CapacityOrAssumed() float64 { return cmp.Or(l.Capacity, AssumedCapacity) }

// Shared reports whether other tenants fill the link, so that Capacity is Braid's share of it.
func (l Link) Shared() bool { return l.Whole > 0 }

// Share returns the part of the link that Braid gets when it pushes.
func (l Link) Share() float64 {
	if !l.Shared() {
		return 1
	}
	return min(l.Capacity/l.Whole, 1)
}

// Policy is what the operator allows Braid on one link. The zero value is the default.
type Policy struct {
	Cap   float64 // in bytes a second; 0 for none
	Share float64 // to take of a link that others fill; 0 for DefaultShare

	Price    float64 // of a gigabyte
	Slowdown float64 // the share by which work may take longer so as to cost less; the same for all links
}

const (
	// DefaultShare is about half, once headers and repairs are paid for.
	DefaultShare = 0.55
	// SpareShare stands for "only what is spare". A lane that claimed nothing at
	// all could never tell a rival's queue from a route that has grown longer.
	SpareShare = 0.03
	// MaxShare leaves the other tenants enough for a lane to tell that they are there.
	MaxShare = 0.7
)

// Work is the bytes that endpoints know they must send and have not sent.
type Work struct {
	To   []Backlog // by destination site
	Jobs []JobWork // by ascending site set
	Lags []Lag     // the hosts that have fallen behind

	// Diagnoses go with the work because both are gathered from every node into the site's row.
	Diagnoses []Diagnosis
	Revision  uint32  // likewise: the newest cluster file that any of them has
	Builds    []Build // and what each of them runs

	Motions  []Motion    `most:"64"` // by ascending job
	Statuses []JobStatus `most:"32"` // by ascending ID

	Soon bool // a trainer expects its next step within SoonTime

	// Background is the bytes that give way to those in To, and for which nothing is planned. It is by site, and may end early.
	Background []uint64 `wire:"amount" most:"32"`

	Uses []PartyUse `most:"16"` // in order of party
}

// SoonTime is long enough for a probe's result to reach the controller, and its plan everyone.
const SoonTime = 900 * time.Millisecond

// Motion changes while any host of a job gets anywhere, so that the others can tell a slow job from one that is stalled.
type Motion struct {
	Job    uint16 // the low bits of a hash of its name
	Chunks uint16 // sent and received; it wraps
	// Outstanding is as in JobWork, but of this job alone.
	Outstanding uint64 `wire:"amount"`
}

// maxMotions bounds the jobs that one report counts for.
const maxMotions = 64

// MaxJobs bounds the distinct sets of sites that one report describes.
const MaxJobs = 16

// Valid implements wire.Limited.
func (w *Work) Valid() bool {
	return len(w.To) <= MaxSites && len(w.Lags) <= MaxLags && len(w.Diagnoses) <= MaxDiagnoses && len(w.Builds) <= MaxBuilds &&
		len(w.Jobs) <= MaxJobs && !slices.ContainsFunc(w.Jobs, func(j JobWork) bool { return j.Sites == 0 })
}

// Backlog is the work bound for one site.
type Backlog struct {
	Stream uint64 `wire:"amount"` // plain streams
	Routed uint64 `wire:"amount"` // collective edges that follow the plan's routes: rings, reproducible sums
	Tree   uint64 `wire:"amount"` // edges of planned trees, which take their own link or their packing's paths; includes sums not yet ready
}

// JobWork describes the jobs that span one set of sites. It is reported by the
// jobs' first site, which assigns slices to trees, for as long as they are open.
type JobWork struct {
	Sites       SiteSet
	Unassigned  uint64 `wire:"amount"` // gradient bytes that have no tree yet
	Outstanding uint64 `wire:"amount"` // gradient bytes that have no result yet
	Direct      bool   // one of the jobs takes no detours for speed
}

// Defects is a set of things, besides loss, that a link does to packets.
type Defects uint8

// Lanes repair all of these, so they matter only to operators.
const (
	Damaged Defects = 1 << iota
	Repeated
	Reordered
)
