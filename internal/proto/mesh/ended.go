package mesh

import "slices"

// Ended names a host's process that a relay has seen end. Silence never counts: a host may be paused or cut off for any time.
type Ended struct {
	Host    uint16
	Process uint32 // the low half of its transport's incarnation
}

// MaxEnded bounds a row's list. Whoever waits for a process that is left out waits as if it were only silent.
const MaxEnded = 256

// Will is how far a job had come when one of its hosts closed its endpoint, and gave up telling others. Relays keep it for those.
type Will struct {
	Seal                           uint64 // which only a host of the same view, or seat, can check
	Next, Commits, Since, ClosedAt uint64 // as in package commit's ledger
	Site                           Site   // at fault for the aborts since the last commit
	Cause                          uint8  // of those; 0 if they differ
	Kept                           uint32 // since when, in minutes from 1970, by the relay that took it
}

// MaxWills bounds a row's list. A relay that keeps more shows them in turn.
const MaxWills = 8

// MaxLeft bounds those that one endpoint leaves.
const MaxLeft = 128

// Merge adds to list those of more that it lacks, until it has the most that it may.
func Merge[T comparable](list, more []T, most int) []T {
	for _, e := range more {
		if len(list) < most && !slices.Contains(list, e) {
			list = append(list, e)
		}
	}
	return list
}
