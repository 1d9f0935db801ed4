package mesh

import (
	"cmp"
	"slices"
	"time"
)

// JobStatus is what one host tells operators of a job. It goes with the work, so it is in every site's table.
// Tables are gossiped often, so a host leaves a job out while it sees that a better placed one reports it.
type JobStatus struct {
	ID      uint32 // the same at all the job's hosts
	Name    string `wire:"exact"` // as its users gave it, so perhaps not printable; cut to MaxJobName
	Host    uint16 // that reports it, at the row's site
	Phase   Phase
	Members SiteSet

	Commits uint64 // of the whole job
	Aborts  uint64 // that this host has seen
	Bytes   uint64 `wire:"amount"` // of the site's inputs to the last commit, if its hosts have equal parts

	Wait  JobWait
	Steps []StepStatus `most:"4"` // the latest, oldest first; never modified
}

// Bounds on what a row says of jobs.
const (
	MaxJobStatuses = 32
	MaxJobName     = 128
	MaxRecentSteps = 4
)

// Valid implements wire.Limited.
func (j *JobStatus) Valid() bool { return len(j.Name) <= MaxJobName && j.Phase <= Failed }

// Phase is what a job is doing at one host.
type Phase uint8

// The phases. From Joining on, the host knows less than a member that takes steps.
const (
	Computing Phase = iota // its caller waits for nothing
	Syncing
	Joining
	CatchingUp
	Failed
)

func (p Phase) String() string {
	return [...]string{"computing", "syncing", "joining", "catching up", "failed"}[p]
}

// JobWait is whom a job has long been waiting for. The zero value is nobody.
type JobWait struct {
	Seconds uint32
	Site    Site
	Reason  string
}

// StepStatus is one step that has ended. Its times are in whole numbers, which take fewer bytes.
type StepStatus struct {
	Number      uint64
	Outcome     string // empty for a commit
	EndedMillis uint64 // since 1970, by the host's clock
	SyncMicros  uint64
	FloorMillis uint64
	Last        Awaited
}

// Valid implements wire.Limited. Later times could not be written as dates.
func (s *StepStatus) Valid() bool { return max(s.EndedMillis, s.SyncMicros/1e3, s.FloorMillis) < 1<<43 }

// Sync returns the step's sync time.
func (s *StepStatus) Sync() time.Duration { return time.Duration(s.SyncMicros) * time.Microsecond }

// Awaited is something that a host waits for in a step.
type Awaited struct {
	Site Site
	For  Need
}

// Need is what is awaited from a site. The zero value is nothing.
type Need uint8

// The needs.
const (
	NeedStart    Need = iota + 1 // it has not started the operations
	NeedAnswer                   // it cannot be heard
	NeedData                     // chunks are on their way from it
	NeedVote                     // it has not finished, and this host has
	NeedDecision                 // of the host's own site: its other hosts' votes, and the sites' agreement
	Needs                        // one more than the last
)

// Valid implements wire.Limited.
func (n Need) Valid() bool { return n < Needs }

func (n Need) String() string {
	return [Needs]string{"", "start", "answer", "data", "vote", "decision"}[n]
}

// Precedes reports whether a status from one site is to be shown in place of another of the same job. That
// is the first member's, unless the others have long been waiting while it computes, which it cannot know.
func (j *JobStatus) Precedes(at Site, other *JobStatus, otherAt Site) bool {
	if j.waitsBeside(other) || other.waitsBeside(j) {
		return j.Phase == Syncing
	}
	return j.outranks(at, other, otherAt)
}

// Relieves reports whether the other's host need not report the job. The first member always must, so that two never leave it to each other.
func (j *JobStatus) Relieves(at Site, other *JobStatus, otherAt Site) bool {
	return j.outranks(at, other, otherAt) && !other.waitsBeside(j)
}

func (j *JobStatus) outranks(at Site, other *JobStatus, otherAt Site) bool {
	return cmp.Or(cmp.Compare(max(j.Phase, Syncing), max(other.Phase, Syncing)), cmp.Compare(at, otherAt), cmp.Compare(j.Host, other.Host)) < 0
}

func (j *JobStatus) waitsBeside(other *JobStatus) bool {
	return j.Phase == Syncing && j.Wait.Seconds > 0 && other.Phase == Computing
}

// AddStatus adds one of the same site, if there is room.
func (w *Work) AddStatus(j JobStatus) {
	i, found := slices.BinarySearchFunc(w.Statuses, j, func(a, b JobStatus) int { return cmp.Compare(a.ID, b.ID) })
	if found && j.Precedes(0, &w.Statuses[i], 0) {
		w.Statuses[i] = j
	} else if !found && len(w.Statuses) < MaxJobStatuses {
		w.Statuses = slices.Insert(w.Statuses, i, j)
	}
}

// Brief returns the statuses of more than a few jobs with only the last step of each. Every byte of a row crosses every link 25 times a second.
func Brief(statuses []JobStatus) []JobStatus {
	const few = 4
	if len(statuses) <= few {
		return statuses
	}
	statuses = slices.Clone(statuses)
	for i, j := range statuses {
		statuses[i].Steps = j.Steps[max(len(j.Steps)-1, 0):]
	}
	return statuses
}
