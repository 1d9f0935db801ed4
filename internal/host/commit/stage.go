package commit

import (
	"github.com/braid-net/braid/internal/proto/mesh"
)

// Stage is how far the slowest host of a site has come.
type Stage uint8

const (
	Unopened Stage = iota
	Absent         // silent or restarted
	Working
	Finished
	Waiting // it has not finished, but its caller is not what it waits for
)

// Suspicion orders the stages from the most to blame.
var Suspicion = [...]int{Absent: 4, Unopened: 3, Working: 2, Waiting: 1, Finished: 0}

// Valid implements wire.Limited.
func (s Stage) Valid() bool { return s <= Waiting }

// Begun reports whether every host of the site is known to be in the step.
func (s Stage) Begun() bool { return s != Unopened && s != Absent }

func (s Stage) Fault(h mesh.Host) Fault {
	switch s {
	case Absent:
		return HostFault(h, Silent, "cannot be heard")
	case Unopened:
		return HostFault(h, Late, "has not begun the step")
	case Working, Waiting:
		return HostFault(h, Late, "has not finished the step")
	}
	return Fault{h.Site, Late, "the sites have not agreed yet"}
}
