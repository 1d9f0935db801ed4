package commit

import (
	"errors"
	"fmt"
	"net"
	"strings"

	"github.com/braid-net/braid/internal/proto/mesh"
)

// Errors that end a member for good.
var (
	ErrLost           = errors.New("job is lost: too many of its hosts have left it or restarted, or too many relays have, for it to go on; the log of a host that left says why")
	ErrSettings       = errors.New("hosts of the job were given different settings")
	ErrCodec          = fmt.Errorf("%w: they disagree on the codec", ErrSettings)
	ErrKind           = fmt.Errorf("%w: some have MinSites, and some have not", ErrSettings)
	ErrReplaced error = &caseOf{net.ErrClosed, "another process has taken this one's place, as its host or as a spare; this one must stop"}
	ErrSecond   error = &caseOf{ErrLost, "job is lost: it has been founded twice, and the other founding goes on; join again to catch up with that one"}
)

// caseOf is an error that a caller may treat as another, with a reason of its own.
type caseOf struct {
	general error
	text    string
}

func (e *caseOf) Error() string { return e.text }
func (e *caseOf) Unwrap() error { return e.general }

// Digest sums up the results that a host holds. A site's digest is the wrapping
// sum of its hosts', word by word.
type Digest [2]uint64

// Outcome is how a step ended.
type Outcome struct {
	Committed bool
	Fault     Fault // why not
}

// Fault is the reason for an abort. The zero value means there is none.
type Fault struct {
	Site   mesh.Site
	Cause  Cause
	Detail string `wire:"exact"` // cut to MaxDetail bytes
}

// MaxDetail bounds a fault's Detail, and so the size of a message.
const MaxDetail = 200

// Cause is the kind of a fault.
type Cause uint8

// The causes. When a step has several, the first in this order is reported:
// the later ones are often its consequences.
const (
	Restarted   Cause = iota + 1 // a host lost its memory
	Mismatch                     // hosts disagree on an operation
	Left                         // a caller has gone for good
	Paused                       // a caller is about to be restarted, and will take the step again
	Ended                        // a caller says that the job's work is done
	Announced                    // a caller has something to tell the others, which is the Detail
	Requested                    // the application asked for the abort, for any other reason
	Mislabelled                  // two hosts' labels differ
	Diverged                     // the site's results differ from the others'
	Silent                       // a host cannot be heard
	Late                         // a host had not finished by another's deadline

	// Only in elastic jobs.
	Regrouped // the members changed, and the step could not simply be run again
	TooFew    // fewer sites can take part than the job needs

	Forgotten // the true cause is no longer known: see farBehind

	lastCause = Forgotten
)

var causeNames = [...]string{
	Restarted: "restarted", Mismatch: "mismatch", Left: "left", Paused: "paused", Ended: "finished", Announced: "announced",
	Requested: "requested", Mislabelled: "mislabelled", Diverged: "diverged", Silent: "silent", Late: "late",
	Regrouped: "regrouped", TooFew: "too few sites", Forgotten: "forgotten",
}

// Causes lists them all.
func Causes() (all []Cause) {
	for c := Restarted; c <= lastCause; c++ {
		all = append(all, c)
	}
	return all
}

// OfCallers reports whether a caller may give it. The others are the job's own findings.
func (c Cause) OfCallers() bool { return c >= Left && c <= Mislabelled }

func (c Cause) Known() bool { return c >= Restarted && c <= lastCause }

func (c Cause) String() string {
	if !c.Known() {
		return fmt.Sprintf("cause(%d)", uint8(c))
	}
	return causeNames[c]
}

// String gives the reason without the site, whose name only the caller knows.
func (f Fault) String() string {
	if f.Detail == "" {
		return f.Cause.String()
	}
	return f.Cause.String() + ": " + f.Detail
}

// Valid implements wire.Limited.
func (f Fault) Valid() bool { return f == Fault{} || (f.Cause.Known() && len(f.Detail) <= MaxDetail) }

func (f Fault) Exists() bool { return f.Cause != 0 }

// Or returns the fault to report of the two, and f on a tie.
func (f Fault) Or(g Fault) Fault {
	if !f.Exists() || (g.Exists() && g.Cause < f.Cause) {
		return g
	}
	return f
}

func HostFault(h mesh.Host, cause Cause, what string) Fault {
	return Fault{h.Site, cause, fmt.Sprintf("host %d %s", h.ID, what)}
}

func Clip(detail string) string {
	if len(detail) <= MaxDetail {
		return detail
	}
	return strings.ToValidUTF8(detail[:MaxDetail], "")
}

// ErrEnded takes the place of ErrLost once a member has aborted a step as Ended. The ledger keeps that
// until the next commit, so it is in the job's last record, for any site that comes back too late.
var ErrEnded error = &caseOf{ErrLost, "the members have finished the job, and left"}

func (f Fault) Finishes() bool { return f.Cause == Ended }

func (f Fault) Fits(sites mesh.SiteSet) bool { return !f.Exists() || sites.Has(f.Site) }
