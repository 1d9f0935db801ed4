package collective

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

// catchUp brings a host that is not a member level with those that are. It fetches
// the state that they kept, and then the results of each step that committed since.
// The members go on meanwhile, and seat the site once it is level.
type catchUp struct {
	elastic *Elastic
	groups  []uint32
	state   batch             // nil until the members have kept one, which is that after
	commits uint64            // so many
	orphan  bool              // the job was, so the state may be this host's own reserve
	sample  batch             // the results of the next, only to learn their size
	offered bool              // it has all come, and the site's other hosts have been told
	loaded  bool              // they have theirs too
	own     bool              // or else the state is the one that they had as members
	due     *pastStep         // the next to replay, once its results have been read
	served  map[uint32][]byte // those of the one that is being replayed
	results []batch           // of the commits that follow the caller's state
	asked   uint64            // the last commit among them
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

// CatchUp starts to fetch these groups' states, of which there must be some. A member
// gives up its site's seat first: it can only be calling because it has lost its state.
// If it has voted, nothing starts until it calls again after the step's end.
func (e *Elastic) CatchUp(now time.Time, groups []uint32) {
	e.job.now = now
	e.closeReserve(groups)
	if e.awaitsOutcome() {
		e.dropState(now)
	} else if c := e.catchUp; e.states == nil && (c == nil || c.loaded || !slices.Equal(groups, c.groups)) {
		e.fallBehind(now)
		e.catchUp = &catchUp{elastic: e, groups: groups, ahead: 1}
	}
	e.job.settle(now)
}

// TakeOverrun returns ErrOverrun once, when this host has fallen too far behind too often.
func (e *Elastic) TakeOverrun() error {
	if e.overruns < maxOverruns {
		return nil
	}
	e.overruns = 0
	return ErrOverrun
}

// TakeStates returns the states once every host of the site has its own, and nil until then.
// From then on Begin returns steps: first those that the host has missed, with their results.
// If the host falls behind meanwhile, it returns nil until CatchUp is called again.
func (e *Elastic) TakeStates() States {
	states := e.states
	e.states = nil
	return states
}

func (c *catchUp) get(now time.Time, kind uint8, commits uint64, urgent bool) (b batch) {
	j := c.elastic.job
	for _, group := range c.groups {
		name := c.elastic.nameAfter(commits, kind, group)
		b = append(b, j.engine.transfers.Get(now, name, transfer.Request{Peers: func() []mesh.Host { return c.peers(group) },
			Own: c.elastic.reserved(name), Urgent: urgent, Ended: j.Notify}))
	}
	return b
}

// peers returns a group's hosts at the other members. A member that is being mended also asks those that hold it in reserve.
func (c *catchUp) peers(group uint32) (peers []mesh.Host) {
	engine := c.elastic.job.engine
	sites := c.elastic.ledger.Reserves()
	for _, seat := range c.elastic.ledger.Seats() {
		sites = append(sites, seat.Hosts)
	}
	for _, hosts := range sites {
		h := hosts[int(group)%len(hosts)]
		if h.Site != engine.transport.Self().Site && engine.knows(h) {
			peers = append(peers, h)
		}
	}
	return peers
}

func (c *catchUp) cancel() {
	slices.Concat(append(c.results, c.state, c.sample)...).cancel()
}

// advance asks for whatever is needed next.
func (c *catchUp) advance(now time.Time) {
	e := c.elastic
	c.noteProgress(now)
	switch {
	case e.seen.member:
	case !c.loaded:
		c.fetchState(now)
	case c.awaitsWhatIsGone():
		c.giveUp(now)
	case c.prefersNewerState(now) && e.ledger.SkipReplay(now):
		e.leastState = e.ledger.Commits()
		e.fallBehind(now)
	default:
		for c.asked < e.ledger.Commits() && len(c.results) < c.ahead {
			c.asked++
			c.results = append(c.results, c.get(now, blobResults, c.asked, true))
		}
	}
}

func (c *catchUp) noteProgress(now time.Time) {
	got, size, _ := c.state.progress()
	c.sizes.state = max(c.sizes.state, size)
	c.inflow.waiting = 0
	for _, b := range c.results {
		part, _, _ := b.progress()
		c.inflow.waiting += part
	}
	got += c.inflow.waiting
	if got > c.got {
		c.elastic.ledger.Fetched(now)
	}
	c.got = got
}

// prefersNewerState reports whether the caller is between two replays, and waits for results
// that will be long in coming, and are over twice the state's size in all.
func (c *catchUp) prefersNewerState(now time.Time) bool {
	e := c.elastic
	lacking := int(e.ledger.Commits()-e.applied)*c.sizes.result - c.inflow.waiting
	// This host may always have its next result, while another of the site waits for the link.
	waits := c.awaitsResults() || (c.betweenReplays() && float64(lacking) > c.intake(elastic.LongReplay))
	return waits && c.due == nil && lacking > 2*c.sizes.state && c.inflow.tooSlowFor(now, lacking)
}

// intake returns the most bytes that all the links into this site bring in a time.
func (c *catchUp) intake(in time.Duration) (bytes float64) {
	t := c.elastic.job.engine.transport
	for from := range t.Access.Table {
		if mesh.Site(from) != t.Self().Site {
			bytes += t.Access.Table[from].Links[t.Self().Site].CapacityOrAssumed() * in.Seconds()
		}
	}
	return bytes
}

// betweenReplays reports whether the caller has a fetched state, and has yet to begin the next step that it missed.
func (c *catchUp) betweenReplays() bool {
	return !c.own && len(c.results) > 0 && c.elastic.job.step == nil && c.elastic.states == nil
}

// awaitsResults reports whether the caller has a fetched state, and the next step's results have yet to come.
func (c *catchUp) awaitsResults() bool {
	if !c.betweenReplays() {
		return false
	}
	done, _ := c.results[0].result()
	return !done
}

// awaitsWhatIsGone reports whether the next step's results have yet to come, and the members no longer keep them.
func (c *catchUp) awaitsWhatIsGone() bool {
	kept, ok := c.elastic.ledger.Kept()
	return c.awaitsResults() && (!ok || kept > c.elastic.applied)
}

func (c *catchUp) fetchState(now time.Time) {
	e := c.elastic
	e.ledger.Learn(now, e.leastState)
	kept, ok := e.ledger.Kept()
	if c.state != nil && !c.offered && (!ok || kept != c.commits || (e.ledger.Orphaned() && !c.orphan)) {
		// The members have dropped it. Were one of them dead, the download would never hear so from all.
		c.cancel()
		c.state, c.sample = nil, nil
	}
	if c.state == nil {
		unserved := func(group uint32) bool { return len(c.peers(group)) == 0 } // it would fail at once, over and over
		if !ok || kept < e.leastState || slices.ContainsFunc(c.groups, unserved) {
			return
		}
		c.orphan = e.ledger.Orphaned()
		c.state, c.commits, c.asked = c.get(now, blobState, kept, e.overruns > 0), kept, kept // a state that gave way has come too late
	}
	switch done, failed := c.state.result(); {
	case failed:
		c.giveUp(now)
	case done && !c.offered:
		c.offered = true
		c.sample.cancel()
		e.ledger.Hold(now, c.commits)
	case !done && e.overruns == 0:
		c.keepPace(now)
	}
}

// keepPace lets the state give way to the members' steps only while it comes as fast as their results pile up.
// Those must be fetched too, so any slower would cost the members more than it spares them.
func (c *catchUp) keepPace(now time.Time) {
	missed := int(c.elastic.ledger.Commits() - c.commits)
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
func (c *catchUp) giveUp(now time.Time) {
	c.elastic.leastState = min(c.commits+1, c.elastic.ledger.Commits())
	c.elastic.fallBehind(now)
}

// conclude hands the caller the state, or the step that it replayed, once the whole site holds it.
func (c *catchUp) conclude() {
	e := c.elastic
	held, ok := e.ledger.Held()
	switch s := e.job.step; {
	case !ok:
	case c.offered && !c.loaded && held == c.commits:
		c.loaded, e.current, e.applied, e.states = true, true, held, States{}
		for i, group := range c.groups {
			e.states[group] = c.state[i]
		}
		c.state, c.sample = nil, nil
		e.job.Notify()
	case s != nil && s.replay != nil && s.voted && held > e.applied:
		s.end(committed)
	}
}
