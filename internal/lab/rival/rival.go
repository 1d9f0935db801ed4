// Package rival imitates, in virtual time, another tenant's TCP: a flow that
// sends flat out, packet by packet, as Linux's BBR or CUBIC would. It always
// has data, so a repair is just another packet. It is not safe for concurrent use.
package rival

import (
	"math/rand/v2"
	"time"
)

// PacketSize is the size of every packet, as a link counts it.
const PacketSize = 1500

const (
	firstWindow = 10 // packets
	// Linux sends about burstTime of its rate at once, and at least leastBurst packets.
	burstTime  = time.Millisecond
	leastBurst = 2
	// lossTimeout is the least that it waits for an answer, when there are none to later packets.
	lossTimeout = 200 * time.Millisecond
)

// Path is a link, and the clock that it runs by.
type Path interface {
	Now() time.Duration
	After(d time.Duration, do func())
	// Carry offers the link a packet, and returns how long its acknowledgement will take.
	Carry() (roundTrip time.Duration, lost bool)
}

// control is a congestion control. Windows are in packets, and rates in packets a second.
type control interface {
	acked(f *Flow, p packet)
	lost(f *Flow, p packet)
	window() float64
	pacing(f *Flow) float64
}

// packet is the flow's state when a packet was sent.
type packet struct {
	sent        time.Duration
	delivered   int
	deliveredAt time.Duration
	firstSent   time.Duration // when the packet last acknowledged had been sent
}

// Flow is one connection.
type Flow struct {
	// Delivered counts the packets that have been acknowledged.
	Delivered int

	path                   Path
	control                control
	inFlight               int
	roundTrip              time.Duration // the latest
	deliveredAt, firstSent time.Duration
	pacing, stopped        bool
}

// Start starts a flow of the kind that a scenario calls "bbr" or "cubic".
func Start(tcp string, path Path, random *rand.Rand) *Flow {
	now := path.Now()
	f := &Flow{path: path, control: newCubic(), roundTrip: lossTimeout, deliveredAt: now, firstSent: now}
	if tcp == "bbr" {
		f.control = newBBR(random)
	}
	f.send()
	return f
}

// Stop ends the flow.
func (f *Flow) Stop() { f.stopped = true }

func (f *Flow) windowOpen() bool { return float64(f.inFlight) < f.control.window() }

// send sends a burst, unless the window or the pace forbids it.
func (f *Flow) send() {
	if f.pacing || f.stopped || !f.windowOpen() {
		return
	}
	rate, sent := f.control.pacing(f), 0.0
	for ; f.windowOpen() && sent < max(leastBurst, rate*burstTime.Seconds()); sent++ {
		f.sendPacket()
	}
	f.pacing = true
	f.path.After(time.Duration(sent/rate*float64(time.Second)), func() {
		f.pacing = false
		f.send()
	})
}

func (f *Flow) sendPacket() {
	p := packet{f.path.Now(), f.Delivered, f.deliveredAt, f.firstSent}
	f.inFlight++
	roundTrip, lost := f.path.Carry()
	if lost {
		f.path.After(f.timeToNoticeLoss(), func() {
			f.inFlight--
			f.control.lost(f, p)
			f.send()
		})
		return
	}
	f.path.After(roundTrip, func() {
		f.inFlight--
		f.Delivered++
		f.roundTrip, f.deliveredAt, f.firstSent = roundTrip, f.path.Now(), p.sent
		f.control.acked(f, p)
		f.send()
	})
}

func (f *Flow) timeToNoticeLoss() time.Duration {
	if f.path.Now()-f.deliveredAt > f.roundTrip {
		return f.roundTrip + lossTimeout
	}
	return f.roundTrip + burstTime
}
