package ways

import (
	"math/rand/v2"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

// Scout is what one end sends the other.
type Scout struct {
	Number    uint64   // 0 if it is only an answer
	To        uint64   // the incarnation whose scouts have been sighted
	Sightings []uint64 // the numbers of its last few
}

// Carrier sends scouts, and hears what they have found. It must not call back.
type Carrier interface {
	SendScout(now time.Time, to mesh.Host, w Way, flags wire.Flags, scout Scout)
	// WayLost says that what is in flight by some way should go again by another.
	WayLost()
	// WayCleared says that a way which was lost may be used again.
	WayCleared()
	// TickBy asks for a Tick no later than a time.
	TickBy(time.Time)
}

// Scouts looks after one process's ways to all its peers.
type Scouts struct {
	atlas       *Atlas
	incarnation uint64
	rand        *rand.Rand
	carrier     Carrier
	listed      []*Record // those whose ways are being checked
}

// NewScouts returns the scouts of one incarnation.
func NewScouts(atlas *Atlas, incarnation uint64, random *rand.Rand, carrier Carrier) *Scouts {
	return &Scouts{atlas: atlas, incarnation: incarnation, rand: random, carrier: carrier}
}

// NewRecord begins a peer's.
func (c *Scouts) NewRecord(h mesh.Host) *Record { return &Record{scouts: c, atlas: c.atlas, host: h} }
