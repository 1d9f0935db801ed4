package onset

import (
	"math/rand/v2"
	"sync"
	"time"
)

// Mark is what a receiver keeps of a copy that it has put in place.
type Mark struct {
	Copy  uint64
	Host  string // the receiver
	Start Start
}

// Receiver orders the copies that one process receives. Goroutines may share it.
type Receiver struct {
	Clock
	opened time.Duration
	met    sync.Map // by Mark.Copy, when that first stood in another's way; so wrong clocks never fail a copy that is run again
}

// NewReceiver must be called once the host's earlier process has stopped receiving.
func NewReceiver(c Clock) *Receiver { return &Receiver{Clock: c, opened: c.Now()} }

// Arrival is a copy's start as its receiver knows it. Goroutines may share it.
type Arrival struct {
	receiver *Receiver
	id       uint64

	mu    sync.Mutex
	start Start // it is replaced, and never changed
}

// Arrive begins with what a copy's sender says, which includes what it has heard in earlier tries.
func (r *Receiver) Arrive(id uint64, known Start, age Age) *Arrival {
	if _, ok := known[r.Name]; !ok {
		known = known.with(r.Name, Span{unbounded, r.Now() - age.Least})
	}
	return &Arrival{receiver: r, id: id, start: known}
}

// Narrow takes an age that has just come, in answer to a reading of the receiver's clock.
// It ignores one that contradicts what is known, for which a clock must have stood still.
func (a *Arrival) Narrow(asked time.Duration, age Age) {
	a.mu.Lock()
	defer a.mu.Unlock()
	r := a.receiver
	now, span := r.Now(), a.start[r.Name]
	narrower := Span{max(span.Earliest, asked-age.Most), min(span.Latest, now-age.Least)}
	if narrower.Earliest <= narrower.Latest {
		toWall := sinceEpoch(r.Wall()) - now
		a.start = a.start.with(r.Name, narrower).with(receiverWall, Span{narrower.Earliest + toWall, narrower.Latest + toWall})
	}
}

// Mark returns all that is known so far.
func (a *Arrival) Mark() Mark {
	a.mu.Lock()
	defer a.mu.Unlock()
	return Mark{a.id, a.receiver.Host, a.start}
}

// Follows returns nil if the copy was started after another, or is that one. Otherwise it returns ErrEarlier, or ErrUnordered, which Narrow may yet change.
func (a *Arrival) Follows(other Mark) error {
	r, own := a.receiver, a.Mark().Start
	earliest := own[r.Name].Earliest
	_, sameClock := other.Start[r.Name]
	err := own.follows(other.Start, !sameClock)
	if err == nil || other.Copy == a.id || (other.Host == r.Host && !sameClock && earliest > r.opened) {
		return nil
	}
	if met, _ := r.met.LoadOrStore(other.Copy, r.Now()); earliest > met.(time.Duration) {
		return nil
	}
	return err
}

// Fold returns a mark that stands for two: whatever follows it follows each.
func (a *Arrival) Fold(first, second Mark) Mark {
	r := a.receiver
	both := Mark{Copy: rand.Uint64(), Start: first.Start.Cover(second.Start)}
	if first.Host != r.Host || second.Host != r.Host {
		return both
	}
	both.Host = r.Host
	one, hasOne := first.Start[r.Name]
	other, hasOther := second.Start[r.Name]
	if hasOne != hasOther { // only one is from before the last reboot
		both.Start[r.Name] = Span{unbounded, max(one.Latest, other.Latest, r.opened)}
	}
	return both
}

// AnyUntilNow returns a mark that stands for every other copy that has been started so far.
func (a *Arrival) AnyUntilNow() Mark {
	r := a.receiver
	return Mark{a.id, r.Host, Start{r.Name: {unbounded, r.Now()}}}
}
