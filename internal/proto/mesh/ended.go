package mesh

import "slices"

// Ended names a host's process that a relay has seen end. Silence never counts: a host may be paused or cut off for any time.
type Ended struct {
	Host    uint16
	Process uint32 // the low half of its transport's incarnation
}

// MaxEnded bounds a row's list. Whoever waits for a process that is left out waits as if it were only silent.
const MaxEnded = 256

// MergeEnded adds to list those of more that it lacks, and has room for.
func MergeEnded(list, more []Ended) []Ended {
	for _, e := range more {
		if len(list) < MaxEnded && !slices.Contains(list, e) {
			list = append(list, e)
		}
	}
	return list
}
