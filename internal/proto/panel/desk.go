package panel

import (
	"errors"
	"slices"
	"time"
	"unique"

	"github.com/braid-net/braid/internal/proto/keyring"
	"github.com/braid-net/braid/internal/proto/mesh"
)

const (
	// maxWaiting bounds the work that waits for the disk, to 64 MB at worst. More is dropped, and hosts ask again.
	maxWaiting = 1024
	// remembered is how many runs' standings stay in memory at least: far more than run at once. Twice as many take a megabyte.
	remembered = 4096
	// SlowDisk is how long a transaction takes on a disk that is unfit. A sound one takes a few milliseconds, and a busy one some hundreds.
	SlowDisk = 2 * time.Second
	// HungDisk is the longest that a Storage waits for a sync. After that the disk has failed.
	HungDisk = 30 * time.Second
	// retryDisk is how often an unfit disk is tried again. A fit one is left in peace.
	retryDisk = time.Second
	// pullEvery is how often it looks for relays to pull from, once it has caught up.
	pullEvery = 200 * time.Millisecond
)

// Desk keeps a relay's forwarding from waiting for its disk. The relay's lock guards it. Its work waits until
// one worker takes it as a Batch, runs that outside the lock, in one transaction, and hands it to Finish.
type Desk struct {
	edition Edition   // of the relay's cluster file
	elders  []Address // that a new disk would have, by that file

	acceptor *Acceptor // only a running batch uses it
	wake     func()

	examiner     examiner // of questions
	private      keyring.Private
	keys         memo[caller, []byte]           // of answers
	certificates memo[[digestSize]byte, []byte] // of hosts

	waiting                []*chore
	taken                  time.Time // when the running batch was; zero if there is none
	started, ticked, tried time.Time
	catching               []*catching // by site
	caughtUp               bool
	offered                time.Time // see offerEnds
	offers                 uint64
	// As of the last batch:
	ends   uint64
	self   Voter
	pulled mesh.SiteSet
	unmet  []Address // but for those that have left the cluster file
	health Health
	recent [2]map[RunID]summary // the younger first

	notebook notebook
}

// Health is how a relay's disk fares.
type Health struct {
	Fault error         // why it cannot be written, if it cannot
	Delay time.Duration // the longest that a batch has taken, since the disk was last tried
	Full  bool          // it takes no more claims
	Size  int64
}

// Unfit reports whether the relay is better left off panels.
func (h Health) Unfit() bool { return h.Fault != nil || h.Delay >= SlowDisk }

// summary is what a check is answered from.
type summary struct {
	copy        uint64
	standing    Standing
	stamp       Stamp
	checks      uint32
	copied      []uint64
	warrant     Warrant               // of the standing
	certificate unique.Handle[string] // of that
}

func (x index) summary(e entry) summary {
	certificate := unique.Make(string(slices.Concat(x.certify(nil, e.warrants.Standing)...)))
	return summary{e.copy, e.Standing, e.View.Stamp(), 0, e.copied, e.warrants.Standing, certificate}
}

// chore is one piece of work for the disk.
type chore struct {
	run   func(*Acceptor, index) // outside the lock; it may be run again
	done  func(now time.Time)    // under it; may be nil
	vital bool                   // nobody would ask again
}

// NewDesk takes over an acceptor. It calls wake, which must not block, whenever Take may have something new.
// A running batch checks certificates too, so the notary's checks must be safe for concurrent use.
func NewDesk(a *Acceptor, n keyring.Notary, wake func()) *Desk {
	a.examiner.notary = n
	return &Desk{acceptor: a, wake: wake, examiner: examiner{notary: n}, private: keyring.DrawPrivate(n),
		self: a.self, recent: [2]map[RunID]summary{{}}, notebook: notebook{notes: map[RunID]Note{}}}
}

// Ask takes a question that is known to be a host's. It calls reply at once, or from Finish, or both; or never, if too much is waiting.
func (d *Desk) Ask(now time.Time, q Question, reply func(time.Time, Answer)) {
	if !q.IsFor(d.self.Relay) {
		return
	}
	if s, known := d.recall(q.Run); known && q.Verb == Check {
		if !q.Uncounted {
			s.checks++
			d.remember(q.Run, s)
		}
		answer := Answer{Ticket: q.Ticket, Voter: d.self, Standing: s.standing, Stamp: s.stamp, Pulled: d.pulled}
		answer.Voter.Copy, answer.Copied, answer.Note = s.copy, s.copied, d.notebook.take(q, s.standing)
		if len(s.warrant) > 0 {
			answer.Warrant, answer.Certificates = s.warrant, Certificates{[]byte(s.certificate.Value())}
		}
		reply(now, d.signed(now, answer))
		if !s.stamp.After(q.Stamp) {
			return
		}
	}
	var answer Answer
	var s summary
	d.add(&chore{run: func(a *Acceptor, x index) { answer, s = a.answer(x, q), x.summary(x.get(q.Run)) }, done: func(now time.Time) {
		d.remember(q.Run, s)
		answer.Checks, answer.Note = d.recent[0][q.Run].checks, d.notebook.take(q, s.standing)
		reply(now, d.signed(now, answer))
	}})
}

func (d *Desk) signed(now time.Time, a Answer) Answer {
	a.Unfit, a.Unsaved, a.CatchingUp = d.Health(now).Unfit(), d.health.Fault != nil, d.CatchingUp(now)
	a.Edition, a.Unmet, a.Unread = d.edition, d.unmet, errors.Is(d.health.Fault, ErrUnread)
	if a.Verb == Claim {
		a.Sources = d.sources()
	}
	return a
}

// HostEnded is Acceptor.HostEnded.
func (d *Desk) HostEnded(p Process) {
	d.add(&chore{vital: true, run: func(a *Acceptor, x index) { a.hostEnded(x, p) }})
}

// Tick does what is due, in a cluster of so many sites. Call it a few times a second.
func (d *Desk) Tick(now time.Time, sites int, peers Peers) {
	if !d.CatchingUp(now) && now.Sub(d.ticked) < pullEvery {
		return
	}
	d.ticked = now
	if d.started.IsZero() {
		d.started = now
	}
	if d.dueSync(now) {
		d.wake()
	}
	for site := range sites {
		if site == len(d.catching) {
			d.catching = append(d.catching, new(catching))
		}
		d.pull(now, mesh.Site(site), peers)
	}
	d.offerEnds(now, peers)
}

func (d *Desk) dueSync(now time.Time) bool {
	return d.tried.IsZero() || (d.health.Unfit() && now.Sub(d.tried) >= retryDisk)
}

// Health returns the disk's.
func (d *Desk) Health(now time.Time) Health {
	h := d.health
	if !d.taken.IsZero() {
		h.Delay = max(h.Delay, now.Sub(d.taken))
	}
	return h
}

func (d *Desk) add(c *chore) bool {
	if len(d.waiting) >= maxWaiting && (!c.vital || len(d.waiting) >= 2*maxWaiting) {
		return false
	}
	d.waiting = append(d.waiting, c)
	d.wake()
	return true
}

func (d *Desk) recall(id RunID) (s summary, known bool) {
	s, known = d.recent[0][id]
	if known {
		return s, true
	}
	s, known = d.recent[1][id]
	if known {
		d.remember(id, s)
	}
	return s, known
}

func (d *Desk) remember(id RunID, s summary) {
	s.checks = max(s.checks, d.recent[0][id].checks)
	if len(d.recent[0]) >= remembered {
		d.recent = [2]map[RunID]summary{{}, d.recent[0]}
	}
	d.recent[0][id] = s
}

// Batch is work for the disk.
type Batch struct {
	acceptor      *Acceptor
	sync          bool
	chores        []*chore
	elders, unmet []Address
	pulled        mesh.SiteSet
	size          int64
	ends          uint64
}

// Take returns all that is waiting; nil if nothing is, or if the last batch has yet to be finished.
func (d *Desk) Take(now time.Time) *Batch {
	if !d.taken.IsZero() || (len(d.waiting) == 0 && !d.dueSync(now)) {
		return nil
	}
	// A slow disk is tried only while it has nothing else to do.
	b := &Batch{acceptor: d.acceptor, sync: d.dueSync(now) && (len(d.waiting) == 0 || d.health.Delay < SlowDisk), chores: d.waiting, elders: d.elders}
	d.waiting, d.taken = nil, now
	return b
}

// Run waits for the disk. It needs no lock.
func (b *Batch) Run() {
	if b.sync {
		b.acceptor.Sync()
	}
	b.acceptor.update(func(x index) {
		for _, c := range b.chores {
			c.run(b.acceptor, x)
		}
		b.unmet = slices.DeleteFunc(x.unmet(b.elders), func(a Address) bool { return !slices.Contains(b.elders, a) })
		b.pulled, b.ends, b.size = x.pulled(), x.ends(), x.tx.Size()
	})
}

// Finish sends the answers of a batch that has run.
func (d *Desk) Finish(now time.Time, b *Batch) {
	a := d.acceptor
	if d.self != a.self {
		d.recent, d.started, d.caughtUp = [2]map[RunID]summary{{}}, now, false
		for site := range d.catching {
			d.catching[site] = new(catching)
		}
	}
	if b.sync {
		d.tried, d.health.Delay = now, 0
	}
	d.health = Health{Fault: a.fault, Delay: d.Health(now).Delay, Full: b.size >= a.Limit, Size: b.size}
	d.self, d.pulled, d.unmet, d.ends, d.taken = a.self, b.pulled, b.unmet, b.ends, time.Time{}
	for _, c := range b.chores {
		if c.done != nil {
			c.done(now)
		}
	}
	if len(d.waiting) > 0 {
		d.wake()
	}
}
