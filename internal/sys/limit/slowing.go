package limit

import (
	"sync/atomic"
	"time"
)

// Slowing is something of the kernel's that costs speed, and fails nothing.
type Slowing int

// Each is noted only when traffic meets it.
const (
	NoBBR Slowing = iota
	NoOffload
	SmallBuffers
	slowings
)

// slowingLife outlasts the gap between two steps.
const slowingLife = 5 * time.Minute

// String says what it is, and the cure.
func (s Slowing) String() string {
	return [slowings]string{
		"sends TCP lanes without BBR, so any loss slows them (modprobe tcp_bbr)",
		"cannot offload UDP, which takes four times the CPU (use Linux 4.18 or later, and a route without IPsec)",
		"drops packets from UDP buffers that are too small (sysctl net.core.rmem_max=16777216 on the machine, then restart the relay)",
	}[s]
}

var slowed [slowings]atomic.Pointer[time.Time]

// NoteSlowing records that the process has met one.
func NoteSlowing(s Slowing) { slowed[s].Store(new(time.Now())) }

// Slowings lists those that have lately been noted. Package contact makes a diagnosis of them.
func Slowings(now time.Time) (lately []Slowing) {
	for s := range slowings {
		if at := slowed[s].Load(); at != nil && now.Sub(*at) < slowingLife {
			lately = append(lately, s)
		}
	}
	return lately
}
