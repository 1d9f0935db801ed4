package lane

import "time"

// How a relay finds and keeps the far end of a lane, on sockets and in the simulator.
const (
	// The relay's own partner has HeadStart to answer before the others are
	// tried too, each DialStagger after the last.
	HeadStart   = time.Second
	DialStagger = 150 * time.Millisecond
	// A partner is given up when its lane has been down for GiveUpTime.
	// That outlasts the queues of a collapsed link, whose late answers are worth having.
	GiveUpTime = 6 * time.Second
	// A stand-in is left when the relay's own partner answers, which is tried this often.
	ReturnEvery = 2 * time.Second
	CheckEvery  = 500 * time.Millisecond
)
