package catchup

import (
	"slices"
	"time"

	"github.com/braid-net/braid/internal/host/commit/elastic"
	"github.com/braid-net/braid/internal/host/transfer"
	"github.com/braid-net/braid/internal/proto/mesh"
)

// The results of later commits are fetched ahead, up to aheadBytes or aheadCommits.
// One at a time, a far site would never gain on steps that take a round trip each.
const (
	aheadBytes   = 128 << 20
	aheadCommits = 64
	// aheadTime bounds them on slow links, where a newer state would have to wait behind them.
	aheadTime = 3 * time.Second
)

// inflowTime is the least that results are timed for: many round trips, since nothing comes during the first few.
const inflowTime = 2 * time.Second

// fetch brings a host that is not a member level with those that are. It fetches
// the state that they kept, and then the results of each step that committed since.
// The members go on meanwhile, and seat the site once it is level.
type fetch struct {
	replica *Replica
	groups  []uint32
	state   batch   // nil until the members have kept one, which is that after
	commits uint64  // so many
	scarce  bool    // no member had it whole, so it may be this host's own reserve
	sample  batch   // the results of the next, only to learn their size
	offered bool    // it has all come, and the site's other hosts have been told
	loaded  bool    // they have theirs too
	own     bool    // or else the state is the one that they had as members
	due     *Replay // the next to replay, once its results have been read
	results []batch // of the commits that follow the caller's state
	asked   uint64  // the last commit among them
	ahead   int

	got   int // bytes of all those, when it last looked
	sizes struct{ state, result int }

	inflow inflow
}

// inflow measures how fast results come. It leaves out the first, which is fetched
// alone: its time is mostly round trips, and the rest share theirs.
type inflow struct {
	since          time.Time
	taken, waiting int // bytes that have come since: those handed on for replay, and the rest
}

// take notes that a whole result has been handed on.
func (f *inflow) take(now time.Time, size int) {
	if f.since.IsZero() {
		f.since = now
	} else {
		f.taken += size
	}
}

// tooSlowFor reports whether so many more bytes would take over elastic.LongReplay.
func (f *inflow) tooSlowFor(now time.Time, bytes int) bool {
	timed := now.Sub(f.since)
	return !f.since.IsZero() && timed >= inflowTime && float64(bytes)*timed.Seconds() > float64(f.taken+f.waiting)*elastic.LongReplay.Seconds()
}

// batch is one blob for each of the host's groups.
type batch []*transfer.Download

func (b batch) result() (done, failed bool) {
	done = true
	for _, d := range b {
		ended, err := d.Result()
		done, failed = done && ended, failed || err != nil
	}
	return done && !failed, failed
}

// progress sums that of the downloads. known means that all have been described.
func (b batch) progress() (got, size int, known bool) {
	known = true
	for _, d := range b {
		part, whole := d.Progress()
		got, size, known = got+part, size+whole, known && whole > 0
	}
	return got, size, known
}

func (b batch) cancel() {
	for _, d := range b {
		d.Cancel()
	}
}

// States are the groups' states that a host has fetched.
type States map[uint32]*transfer.Download

// TakeOverrun returns ErrOverrun once, when this host has fallen too far behind too often.
func (r *Replica) TakeOverrun() error {
	if r.overruns < maxOverruns {
		return nil
	}
	r.overruns = 0
	return ErrOverrun
}

// TakeStates returns the states once every host of the site has its own, and nil until then.
// From then on Begin returns steps: first those that the host has missed, with their results.
// If the host falls behind meanwhile, it returns nil until CatchUp is called again.
func (r *Replica) TakeStates() States {
	states := r.states
	r.states = nil
	return states
}

func (c *fetch) get(now time.Time, kind uint8, commits uint64, urgent bool) (b batch) {
	r := c.replica
	for _, group := range c.groups {
		name := r.nameAfter(commits, kind, group)
		b = append(b, r.transfers.Get(now, name, transfer.Request{Peers: func() []mesh.Host { return c.peers(group) },
			Own: r.reserved(name), Urgent: urgent, Ended: r.job.Notify}))
	}
	return b
}

// peers returns a group's hosts at the other members. If none of those is whole, it adds any others that have the state.
func (c *fetch) peers(group uint32) (peers []mesh.Host) {
	sites := c.replica.ledger.Sources()
	for _, seat := range c.replica.ledger.Seats() {
		sites = append(sites, seat.Hosts)
	}
	for _, hosts := range sites {
		h := mesh.HostOf(hosts, group)
		if h.Site != c.replica.transport.Self().Site && c.replica.job.Knows(h) && !slices.Contains(peers, h) {
			peers = append(peers, h)
		}
	}
	return peers
}

func (c *fetch) cancel() {
	slices.Concat(append(c.results, c.state, c.sample)...).cancel()
}

// advance asks for whatever is needed next.
func (c *fetch) advance(now time.Time) {
	r := c.replica
	c.noteProgress(now)
	switch {
	case r.job.Member():
	case !c.loaded:
		c.fetchState(now)
	case c.awaitsWhatIsGone():
		c.giveUp(now)
	case c.prefersNewerState(now) && r.ledger.SkipReplay(now):
		r.leastState = r.ledger.Commits()
		r.job.FallBehind(now)
	default:
		for c.asked < r.ledger.Commits() && len(c.results) < c.ahead {
			c.asked++
			c.results = append(c.results, c.get(now, blobResults, c.asked, true))
		}
	}
}

func (c *fetch) noteProgress(now time.Time) {
	got, size, _ := c.state.progress()
	c.sizes.state = max(c.sizes.state, size)
	c.inflow.waiting = 0
	for _, b := range c.results {
		part, _, _ := b.progress()
		c.inflow.waiting += part
	}
	got += c.inflow.waiting
	if got > c.got {
		c.replica.ledger.Fetched(now)
	}
	c.got = got
}

// prefersNewerState reports whether the caller is between two replays, and waits for results
// that will be long in coming, and are over twice the state's size in all.
func (c *fetch) prefersNewerState(now time.Time) bool {
	r := c.replica
	lacking := int(r.ledger.Commits()-r.applied)*c.sizes.result - c.inflow.waiting
	// This host may always have its next result, while another of the site waits for the link.
	waits := c.awaitsResults() || (c.betweenReplays() && float64(lacking) > c.intake(elastic.LongReplay))
	return waits && c.due == nil && lacking > 2*c.sizes.state && c.inflow.tooSlowFor(now, lacking)
}

// intake returns the most bytes that all the links into this site bring in a time.
func (c *fetch) intake(in time.Duration) (bytes float64) {
	t := c.replica.transport
	for from := range t.Access.Table {
		if mesh.Site(from) != t.Self().Site {
			bytes += t.Access.Table[from].Links[t.Self().Site].CapacityOrAssumed() * in.Seconds()
		}
	}
	return bytes
}

// betweenReplays reports whether the caller has a fetched state, and has yet to begin the next step that it missed.
func (c *fetch) betweenReplays() bool {
	return !c.own && len(c.results) > 0 && !c.replica.job.InStep() && c.replica.states == nil
}

// awaitsResults reports whether the caller has a fetched state, and the next step's results have yet to come.
func (c *fetch) awaitsResults() bool {
	if !c.betweenReplays() {
		return false
	}
	done, _ := c.results[0].result()
	return !done
}

// awaitsWhatIsGone reports whether the next step's results have yet to come, and the members no longer keep them.
func (c *fetch) awaitsWhatIsGone() bool {
	kept, ok := c.replica.ledger.Kept()
	return c.awaitsResults() && (!ok || kept > c.replica.applied)
}

func (c *fetch) fetchState(now time.Time) {
	r := c.replica
	r.ledger.Learn(now, r.leastState)
	kept, ok := r.ledger.Kept()
	if c.state != nil && !c.offered && (!ok || kept != c.commits || (r.scarce() && !c.scarce)) {
		// The members have dropped it. Were one of them dead, the download would never hear so from all.
		c.cancel()
		c.state, c.sample = nil, nil
	}
	if c.state == nil {
		unserved := func(group uint32) bool { // it would fail at once, over and over
			return len(c.peers(group)) == 0 && r.reserved(r.nameAfter(kept, blobState, group)) == nil
		}
		if !ok || kept < r.leastState || slices.ContainsFunc(c.groups, unserved) {
			return
		}
		c.scarce = r.scarce()
		c.state, c.commits, c.asked = c.get(now, blobState, kept, r.overruns > 0), kept, kept // a state that gave way has come too late
	}
	switch done, failed := c.state.result(); {
	case failed:
		c.giveUp(now)
	case done && !c.offered:
		c.offered = true
		c.sample.cancel()
		r.keepFetched(c)
		r.ledger.Hold(now, c.commits)
	case !done && r.overruns == 0:
		c.keepPace(now)
	}
}

// keepPace lets the state give way to the members' steps only while it comes as fast as their results pile up.
// Those must be fetched too, so any slower would cost the members more than it spares them.
func (c *fetch) keepPace(now time.Time) {
	missed := int(c.replica.ledger.Commits() - c.commits)
	if missed == 0 {
		return
	}
	if c.sample == nil {
		c.sample = c.get(now, blobResults, c.commits+1, false)
	}
	if _, each, known := c.sample.progress(); known {
		c.sample.cancel()
		got, _, _ := c.state.progress()
		for _, d := range c.state {
			d.Urgent = got < missed*each
		}
	}
}

// giveUp asks for a newer state, now that this one has failed. A job that
// has too few sites commits nothing until this one is back, so then the same must do.
func (c *fetch) giveUp(now time.Time) {
	c.replica.leastState = min(c.commits+1, c.replica.ledger.Commits())
	c.replica.job.FallBehind(now)
}

// Conclude hands the caller the state once the whole site holds it. Otherwise it reports whether the whole site has replayed the next step.
func (r *Replica) Conclude() (replayed bool) {
	c := r.fetch
	held, ok := r.ledger.Held()
	if c == nil || !ok {
		return false
	}
	if !c.offered || c.loaded || held != c.commits {
		return held > r.applied
	}
	c.loaded, r.current, r.applied, r.states = true, true, held, States{}
	for i, group := range c.groups {
		r.states[group] = c.state[i]
	}
	c.state, c.sample = nil, nil
	r.job.Notify()
	return false
}
