package panel

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"github.com/braid-net/braid/internal/proto/wire"
)

// Nothing on a disk can show that it is the latest. So each write leaves a new mark there, and the relay copies that to an Anchor
// before it answers. A life that finds the anchor's mark on its disk has all that the last one granted, and takes the next number.
// Any other draws its number. host/naming/model/anchor.pml checks this.

// Anchor holds two numbers outside a relay's disk, and outlives its process. It may forget them, but never returns any but the last.
type Anchor interface {
	Load() (life, mark uint64) // zeros if it has none
	Save(life, mark uint64)
}

// MemoryAnchor is an Anchor that lasts as long as the value does. The zero value is empty.
type MemoryAnchor struct{ life, mark uint64 }

// Load implements Anchor.
func (m *MemoryAnchor) Load() (life, mark uint64) { return m.life, m.mark }

// Save implements Anchor.
func (m *MemoryAnchor) Save(life, mark uint64) { m.life, m.mark = life, mark }

const (
	// lifeStep keeps lives odd, and so never zero.
	lifeStep = 2
	// mostRestarts is more than a relay makes between two moves of a panel. One drawn life in 2^43 seems to follow another.
	mostRestarts = 1 << 20
)

// Follows reports whether v is a later life of the same relay, which has shown that it lacks nothing that the earlier one granted.
// That assumes that the relay has not run on another machine meanwhile, with another anchor.
func (v Voter) Follows(earlier Voter) bool {
	restarts := (v.Life - earlier.Life) / lifeStep
	return v.Address() == earlier.Address() && v.Copy != 0 && v.Copy == earlier.Copy && restarts > 0 && restarts < mostRestarts
}

// anchorage is what one life knows of the anchor.
type anchorage struct {
	compared bool   // with the disk
	mark     uint64 // zero unless the anchor names this life
	writes   uint64
}

// marking is a transaction that notes whether it has written.
type marking struct {
	Tx
	written bool
}

func (m *marking) Put(key string, value []byte) {
	m.written = true
	m.Tx.Put(key, value)
}

func (m *marking) Delete(key string) {
	m.written = true
	m.Tx.Delete(key)
}

// updateAnchored is Storage.Update, with a new mark if that writes.
func (a *Acceptor) updateAnchored(do func(Tx)) error {
	if a.Anchor == nil {
		return a.storage.Update(do)
	}
	var next uint64
	err := a.storage.Update(func(tx Tx) {
		if !a.anchored.compared {
			a.compare(tx.Get(keyMarks))
		}
		m := &marking{Tx: tx}
		do(m)
		if m.written {
			a.anchored.writes++
			next = xxh3.Hash(wire.AppendU64s(nil, a.self.Life, a.anchored.writes)) | 1
			tx.Put(keyMarks, wire.AppendU64s(nil, next, a.anchored.mark))
		}
	})
	if err == nil && next != 0 {
		a.moveAnchor(next)
	}
	return err
}

// compare also takes a disk that is one write ahead of the anchor, as a kill between the two leaves it.
func (a *Acceptor) compare(marks []byte) {
	a.anchored.compared = true
	life, mark := a.Anchor.Load()
	if len(marks) != 16 || mark == 0 {
		return
	}
	if latest := binary.BigEndian.Uint64(marks); mark == latest || mark == binary.BigEndian.Uint64(marks[8:]) {
		a.self.Life = life + lifeStep
		a.moveAnchor(latest)
	}
}

func (a *Acceptor) moveAnchor(mark uint64) {
	a.anchored.mark = mark
	a.Anchor.Save(a.self.Life, mark)
}

// guardAnchor comes before each answer. If the disk with the anchor's mark may lack what that grants, no later life may follow until the next write.
// A life that follows none may store views and promise, since no run goes on by those alone. So a disk that is slow to open loses no job.
func (a *Acceptor) guardAnchor(v Verb) {
	own := a.anchored.mark != 0
	if a.Anchor != nil && v >= Claim && ((own && a.fault != nil) || (!own && v != Store && v != Prepare)) {
		a.moveAnchor(0)
	}
}
