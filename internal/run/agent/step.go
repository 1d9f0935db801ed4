package agent

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/braid-net/braid"
)

// A step gathers the local ranks' operations and votes for one of the library's
// steps. Steps form a chain, along which each rank moves at its own pace: a
// slow rank still finds the abort that the others saw long ago.
type step struct {
	job   *job
	index uint64 // how many outcomes the ranks are told before its own

	wanted   chan struct{} // some rank has entered
	gathered chan struct{} // all ranks voted, or the step is doomed
	watched  chan struct{} // some rank wants provisional results: see watch
	doubted  chan struct{} // doubt is set; closed only if a deadline passed with no outcome
	decided  chan struct{} // outcome, commits and next are set

	patient context.Context // ends when a rank's deadline has passed
	expire  context.CancelFunc

	doubt   error
	outcome error
	commits uint64
	members []string // that it committed among, or else that the next would run among
	next    *step    // the step itself, if the job can have no more

	// Guarded by job.mu.
	lib        *braid.Step // nil until begun; the driver sets it, and may read it freely
	operations []*operation
	labels     map[int]string // of the ranks that have voted
	seen       bool           // a rank has been told how an operation ended; kept only if ranks outlast the agent
	moved      bool           // and that its groups have moved: see dealt.go
	failed     bool           // for good, so its results need not be held; kept likewise
	abstained  bool           // some rank has not finished the step, and knows that it will abort
	reason     reason         // why this host wants an abort
	held       holdings
	parts
}

func newStep(j *job) *step {
	s := &step{
		job:    j,
		wanted: make(chan struct{}), gathered: make(chan struct{}),
		watched: make(chan struct{}), doubted: make(chan struct{}), decided: make(chan struct{}),
		labels: map[int]string{}, held: holdings{}, parts: parts{begun: tally{}, split: make(chan struct{}, 1)},
	}
	s.patient, s.expire = context.WithCancel(j.ctx)
	return s
}

// drive takes the step from its first use to its true outcome. If final, the
// job can have no more steps. The last step's outcome says whom to suspect.
func (s *step) drive(last error) (outcome error, final bool) {
	defer s.expire()
	var err error
	for {
		err = s.callRoll()
		if err != nil {
			final = true
			break
		}
		err = s.attempt(last)
		if err == errSplit {
			s.keepPart()
			continue
		}
		if !s.job.isPause(err) {
			break
		}
		s.takeBack(err)
	}
	if _, aborted := errors.AsType[*braid.AbortedError](err); err == nil || aborted || errors.Is(err, braid.ErrExcluded) {
		return err, final
	}
	if !errors.Is(err, braid.ErrJobLost) && !errors.Is(err, braid.ErrReplaced) {
		err = fmt.Errorf("%w: %v", braid.ErrJobLost, err)
	}
	return err, true
}

// attempt takes one of the library's steps.
func (s *step) attempt(last error) error {
	err, splits := s.begin(last), false
	if err == nil {
		paused := s.noticePause()
		s.gather(paused)
		if isClosed(paused) { // sealing it would refuse the operations that ranks may still add
			return s.lib.Resolve(s.job.ctx)
		}
		splits = s.isSplitting()
		if splits {
			s.lib.SetPurpose(splitPurpose)
		} else {
			s.lib.Label(s.label())
			s.holdBack()
		}
		err = s.lib.Commit(s.patient)
	}
	if _, ok := errors.AsType[*braid.InDoubtError](err); ok {
		s.reportDoubt(err)
		err = s.lib.Resolve(s.job.ctx)
	}
	if splits && err == nil {
		return errSplit
	}
	return err
}

// sayLastWord asks for an abort that the library will go on asking for after the job has closed.
func (s *step) sayLastWord() {
	j := s.job
	j.mu.Lock()
	defer j.mu.Unlock()
	if s.lib != nil && j.lastWord.exists() && !j.elastic() {
		j.lastWord.abort(s.lib)
	}
}

func (s *step) reportDoubt(err error) {
	s.job.mu.Lock()
	defer s.job.mu.Unlock()
	if !isClosed(s.doubted) {
		s.doubt = err
		close(s.doubted)
	}
}

func (s *step) begin(last error) error {
	j := s.job
	select {
	case <-s.wanted:
	case <-j.ctx.Done():
		return j.ctx.Err()
	}
	lib, err := j.lib.Begin(s.patient)
	if err != nil && s.patient.Err() != nil {
		// A host is away. The step can only abort, but not before it has begun.
		doubt := new(braid.InDoubtError)
		if aborted, ok := errors.AsType[*braid.AbortedError](last); ok {
			doubt.Step, doubt.Site = aborted.Step+1, aborted.Site
		}
		s.reportDoubt(doubt)
		lib, err = j.lib.Begin(j.ctx)
		if err == nil && (lib.Replayed() || !slices.Contains(j.lib.Members(), j.self.Site)) {
			j.lib.Withdraw() // it would commit, though the ranks have been told that its operations failed
		}
	}
	if err != nil {
		return err
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	s.lib = lib
	if s.reason.exists() {
		s.reason.abort(lib)
	}
	s.pauseIfDueLocked()
	if j.spec.NoRejoin { // an agent that is only being restarted has aborted this step before it ends
		lib.AbortOnDeath()
	}
	if isClosed(s.watched) {
		lib.Watch()
	} else if j.elastic() {
		go s.followWatch(lib) // it ends with the step
	}
	s.standInForKeptLocked()
	for _, o := range s.operations {
		o.op = o.launch(lib)
		closeOnce(o.started)
	}
	j.announceLocked()
	return nil
}

// gather waits until every rank has voted, or the step is doomed. The agent keeps
// its host looking alive, so it must itself lose patience with a rank that stays away.
func (s *step) gather(paused <-chan struct{}) {
	j := s.job
	patience := time.NewTicker(j.spec.patience())
	defer patience.Stop()
	for {
		select {
		case <-s.gathered:
			return
		case <-paused:
			return
		case <-s.split:
			return
		case <-s.patient.Done():
			s.timeOut()
			return
		case <-patience.C:
			j.mu.Lock()
			vacant := j.vacancyLocked()
			j.mu.Unlock()
			if vacant >= 0 {
				s.abort(j.rankName(vacant) + " has not come back")
			}
		}
	}
}

// holdBack waits, without sealing the step, for the abort that a rank which abstains has foretold. That rank left
// operations out, so a sealed step would look like a mismatch; and an abort of this host's would take the blame from the cause.
func (s *step) holdBack() {
	s.job.mu.Lock()
	abstained := s.abstained
	s.job.mu.Unlock()
	if !abstained {
		return
	}
	if _, doubt := errors.AsType[*braid.InDoubtError](s.lib.Resolve(s.patient)); doubt {
		s.lib.Abort("a rank could not finish the step")
	}
}

// timeOut aborts a step in which some local rank has yet to vote. If an
// operation is still waiting for another site, that site gets the blame.
func (s *step) timeOut() {
	j := s.job
	j.mu.Lock()
	operations := s.operations
	j.mu.Unlock()
	for _, o := range operations {
		if o.op.Wait(s.patient) != nil { // the step cannot commit now, and a request of this host's would take the blame
			j.mu.Lock()
			defer j.mu.Unlock()
			closeOnce(s.gathered)
			return
		}
	}
	s.abort(fmt.Sprintf("%s/%d gave up waiting for one of its ranks", j.self.Site, j.self.Host))
}

// decide publishes the outcome and hands over the segments that the step held.
func (s *step) decide(outcome error, next *step) holdings {
	commits, members := s.job.lib.Commits(), s.job.lib.Members()
	if outcome == nil {
		members = s.lib.Members()
	}
	s.job.mu.Lock()
	defer s.job.mu.Unlock()
	if outcome == nil {
		s.job.commits++
		s.job.lastCommit = s.index + 1
	}
	if len(s.job.holds) > 0 {
		closeOnce(next.wanted)
	}
	if s.job.spec.Outlasts { // the library counts roll calls too
		commits = s.job.commits
	}
	s.outcome, s.commits, s.members, s.next, s.job.current = outcome, commits, members, next, next
	closeOnce(s.gathered)
	close(s.decided)
	for _, o := range s.operations {
		closeOnce(o.started)
	}
	held := s.held
	s.held, s.operations, s.keptOps = nil, nil, nil
	return held
}

// add adds an operation of a group, on the given segments. It returns nil if the step
// takes no more.
func (s *step) add(group int, launch func(*braid.Step) *braid.Op, segments ...*segment) *operation {
	// The lock keeps the driver from committing under an operation that is
	// starting. Starting one never blocks.
	s.job.mu.Lock()
	defer s.job.mu.Unlock()
	closeOnce(s.wanted)
	s.awaitThawLocked(group)
	if isClosed(s.gathered) {
		return nil
	}
	s.begun[group]++
	for _, segment := range segments {
		s.held.hold(segment)
	}
	o := &operation{launch: launch, started: make(chan struct{})}
	s.operations = append(s.operations, o)
	if s.lib != nil {
		o.op = launch(s.lib)
		close(o.started)
	}
	return o
}

// enter makes sure that the step begins.
func (s *step) enter() {
	s.job.mu.Lock()
	defer s.job.mu.Unlock()
	closeOnce(s.wanted)
}

// vote records that a rank has no more operations.
func (s *step) vote(rank int, label string, abstains bool) {
	s.job.mu.Lock()
	defer s.job.mu.Unlock()
	closeOnce(s.wanted)
	s.awaitThawLocked(noGroup)
	if _, again := s.labels[rank]; !again { // as after a doubt
		s.labels[rank] = label
	}
	s.abstained = s.abstained || abstains
	if len(s.labels) == len(s.job.places) {
		if !s.abstained {
			s.compareLabelsLocked()
		}
		closeOnce(s.gathered)
	}
}

func (s *step) hasVoted(rank int) bool {
	s.job.mu.Lock()
	defer s.job.mu.Unlock()
	_, voted := s.labels[rank]
	return voted
}

// label returns the one that all the ranks gave, unless the step is doomed.
func (s *step) label() string {
	s.job.mu.Lock()
	defer s.job.mu.Unlock()
	return s.labels[0]
}

// abort asks for an abort that names this site, and stops waiting for votes.
// Once all votes are in it does nothing: the outcome is up to the sites.
func (s *step) abort(detail string) { s.abortFor(reason{braid.Requested, detail}) }

func (s *step) abortFor(why reason) {
	s.job.mu.Lock()
	defer s.job.mu.Unlock()
	s.abortLocked(why)
}

func (s *step) abortLocked(why reason) {
	if isClosed(s.gathered) {
		return
	}
	s.reason = why
	if s.lib != nil {
		why.abort(s.lib) // before the driver can wake and commit
	}
	closeOnce(s.wanted)
	close(s.gathered)
}

// await returns the step's outcome, or its doubt if there is none by the timeout.
func (s *step) await(ctx context.Context, timeout time.Duration) (decided bool, err error) {
	deadline := time.NewTimer(timeout)
	defer deadline.Stop()
	select {
	case <-s.decided:
		return true, s.outcome
	case <-ctx.Done():
		return false, ctx.Err()
	case <-deadline.C:
	}
	s.expire()
	select {
	case <-s.decided:
	case <-s.doubted:
	case <-ctx.Done():
		return false, ctx.Err()
	}
	if isClosed(s.decided) {
		return true, s.outcome
	}
	return false, s.doubt
}

// closeOnce must be called with the lock that guards c's closing.
func closeOnce(c chan struct{}) {
	if !isClosed(c) {
		close(c)
	}
}

func isClosed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}
