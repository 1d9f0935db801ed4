package panel

import (
	"errors"
	"math/rand/v2"
	"testing"
)

// frozenAnchor loses what is saved, as when a relay is killed between its write and that.
type frozenAnchor struct{ MemoryAnchor }

func (*frozenAnchor) Save(uint64, uint64) {}

func TestALifeFollowsTheLastOnlyIfItsDiskLacksNothing(t *testing.T) {
	run, full := RunID{1}, errors.New("full")
	ask := func(a *Acceptor, v Verb) Voter { return a.Answer(Question{Ticket: Ticket{Run: run, Verb: v}}).Voter }
	type relay struct {
		*Acceptor
		disk   *Memory
		anchor *MemoryAnchor
	}
	for name, c := range map[string]struct {
		between func(r relay, start func() *Acceptor)
		follows bool
	}{
		"nothing":    {func(relay, func() *Acceptor) {}, true},
		"a fence":    {func(r relay, _ func() *Acceptor) { ask(r.Acceptor, Fence) }, true},
		"more lives": {func(_ relay, start func() *Acceptor) { ask(start(), Check); ask(start(), Fence) }, true},
		"a kill amid a write": {func(r relay, _ func() *Acceptor) {
			r.Anchor = &frozenAnchor{*r.anchor}
			ask(r.Acceptor, Fence)
		}, true},
		"a disk that becomes read-only": {func(r relay, _ func() *Acceptor) { r.disk.Fault = full }, true},
		"a fence that is saved late": {func(r relay, _ func() *Acceptor) {
			r.disk.Fault = full
			ask(r.Acceptor, Fence)
			r.disk.Fault = nil
			r.Sync()
		}, true},
		"a fence that is never saved": {func(r relay, _ func() *Acceptor) {
			r.disk.Fault = full
			ask(r.Acceptor, Fence)
		}, false},
		"a reboot": {func(r relay, _ func() *Acceptor) { *r.anchor = MemoryAnchor{} }, false},
		"an old disk": {func(r relay, _ func() *Acceptor) {
			backup := *r.disk
			ask(r.Acceptor, Fence)
			*r.disk = backup
		}, false},
		"a life with another disk": {func(r relay, start func() *Acceptor) {
			backup := *r.disk
			*r.disk = Memory{Fault: ErrUnread}
			ask(start(), Claim)
			*r.disk = backup
		}, false},
	} {
		disk, anchor, random := new(Memory), new(MemoryAnchor), rand.New(rand.NewPCG(1, 2))
		start := func() *Acceptor {
			a := NewAcceptor(0, 0, disk, random)
			a.Anchor = anchor
			return a
		}
		first := start()
		before := ask(first, Claim)
		c.between(relay{first, disk, anchor}, start)
		if after := ask(start(), Check); after.Follows(before) != c.follows || before.Follows(after) || after.Follows(after) {
			t.Errorf("after %s, %+v follows %+v: %v", name, after, before, after.Follows(before))
		}
	}
}
