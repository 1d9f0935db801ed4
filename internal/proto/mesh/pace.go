package mesh

import "time"

// A link has one rate. Lanes report what became of their packets, the site's
// lead relay decides, and each lane paces its part. These are the two messages.

// SlotTime is the unit in which packets are counted, by when they were sent on the site's clock.
// Two slots are less than the time in which another tenant's TCP can react.
const SlotTime = 25 * time.Millisecond

// SlotAt returns the number of the slot that a time on the site's clock falls in.
func SlotAt(clock time.Duration) int64 { return int64(clock / SlotTime) }

// Slot is what became of some of the packets that were sent in one slot.
type Slot struct {
	Number     int64
	Sent, Lost float64 // bytes, as the link counts them
	// If Timed, one of them waited Queue on the link, and was sent Early before the slot's end.
	Timed        bool
	Queue, Early time.Duration
}

// AddSlot adds a lane's later packets to its list's entry for their slot, or to a new one.
func AddSlot(slots []Slot, more Slot) []Slot {
	const looks = 4 // packets come nearly in order, and a second entry does no harm
	for i := len(slots) - 1; i >= max(len(slots)-looks, 0); i-- {
		if s := &slots[i]; s.Number == more.Number {
			s.Sent, s.Lost = s.Sent+more.Sent, s.Lost+more.Lost
			if more.Timed {
				s.Timed, s.Queue, s.Early = true, more.Queue, more.Early
			}
			return slots
		}
	}
	return append(slots, more)
}

// SplitSlots returns a lane's slots before through, and the rest. A slot's timing is of no use until it has ended.
func SplitSlots(slots []Slot, through int64) (finished, rest []Slot) {
	n := len(slots)
	for n > 0 && slots[n-1].Number == through {
		n--
	}
	return slots[:n:n], slots[n:]
}

// MaxSlots is the most that one report has for a lane.
const MaxSlots = 64

// Feedback is what one lane has learnt since its relay's last report.
type Feedback struct {
	// Bypassed says that TCP's pings get past a queue in which the lane's packets wait.
	Bypassed bool
	// Alone says that TCP carries because UDP is down.
	Alone bool

	// Arriving is the rate at which its packets arrive just now. If it is Squeezed, the link holds them to that.
	Arriving float64
	Squeezed bool

	Slots   []Slot  `most:"255"`
	Through int64   // the first slot of which more may come
	Payload float64 `wire:"share"` // the share of a full packet that is frames; 0 for a lane that the kernel paces
	Partner uint8   // the far relay
}

// Pace is how the lead tells each lane of a link to send. Rates are bytes a second, as the link counts them.
type Pace struct {
	Rate     float64
	Capacity float64 // the lane's part of what the link delivers
	Batch    float64 // bytes to send at once
	Loss     float64 `wire:"share"` // to provide parity for
	Jitter   time.Duration
	Shared   bool  // other tenants fill the link, and make it overflow
	Pulsing  bool  // send more in some slots and less in others
	Yields   bool  // a queue that grows suddenly is the link's own, and a lane that meets one is to let it drain
	Probe    Probe // the latest
	Way      Way
}

// Times returns the pace of a lane that is to carry so many times as much.
func (p Pace) Times(factor float64) Pace {
	p.Rate, p.Capacity, p.Batch, p.Probe.Rate = p.Rate*factor, p.Capacity*factor, p.Batch*factor, p.Probe.Rate*factor
	return p
}

// Way is the protocol by which lanes are to cross a link.
type Way uint8

// The ways.
const (
	OverUDP Way = iota
	OverTCP
)

// Probe asks a lane to send at a rate, with padding if it has no chunks, from LeadIn before a slot begins until Length after.
type Probe struct {
	Slot           int64
	LeadIn, Length time.Duration
	Rate           float64
}
