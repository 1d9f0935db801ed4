package udp

import (
	"math"
	"sort"
	"time"

	"github.com/braid-net/braid/internal/proto/fifo"
)

// A lane's ports may take routes of different lengths, and a bond may spray its packets. The receiver measures how far
// packets are overtaken, so that the sender waits that long, and tells it of those that are too far back for an acknowledgement's usual words.

// maxGaps bounds what is remembered of a link that loses much. A packet from before those is taken to be later than it is.
const maxGaps = 1024

// reordering is a receiver's record of the packets that came after a higher number.
type reordering struct {
	count uint32
	at    time.Time // of the last

	gaps       fifo.Queue[gap]
	most, then time.Duration // that one was overtaken by, since a time and in the reorderMemory before
	since      time.Time

	changed [replayWindow / 64]uint64 // by word: the number of the next acknowledgement, when a late packet was last added
}

// gap is a packet that came when some before it had not.
type gap struct {
	number uint64
	at     time.Time
}

// skip notes such a packet.
func (r *reordering) skip(now time.Time, number uint64) {
	if r.gaps.Len() == maxGaps {
		r.gaps.Pop()
	}
	r.gaps.Push(gap{number, now})
}

// add notes a late packet, of which an acknowledgement with some number will be the first to tell.
func (r *reordering) add(now time.Time, number, ack uint64) {
	if age := now.Sub(r.since); age > 2*reorderMemory {
		r.most, r.then, r.since = 0, 0, now
	} else if age > reorderMemory {
		r.most, r.then, r.since = 0, r.most, now
	}
	if i := sort.Search(r.gaps.Len(), func(i int) bool { return r.gaps.At(i).number > number }); i < r.gaps.Len() {
		r.most = max(r.most, now.Sub(r.gaps.At(i).at))
	}
	r.count, r.at, r.changed[number/64%uint64(len(r.changed))] = r.count+1, now, ack
}

// lately reports whether the sender is waiting longer before it calls a packet lost.
func (r *reordering) lately(now time.Time) bool { return now.Sub(r.at) < reorderMemory }

// milliseconds returns the most that a packet has lately been overtaken by, rounded up.
func (r *reordering) milliseconds() byte {
	return byte(min((max(r.most, r.then) + time.Millisecond - 1).Milliseconds(), math.MaxUint8))
}

// stragglers appends how far back each word is that has changed since one of the last few acknowledgements, and that the usual ones
// leave out. If they are too many, those that have been told most often are left out.
func (r *reordering) stragglers(backs []byte, newest, ack uint64) []byte {
	for told := uint64(0); told < min(ackRepeats, ack); told++ {
		for back := uint64(maxAckWords); back < min(uint64(len(r.changed)), newest/64+1) && len(backs) < maxStragglers; back++ {
			if r.changed[(newest/64-back)%uint64(len(r.changed))] == ack-told {
				backs = append(backs, byte(back))
			}
		}
	}
	return backs
}
