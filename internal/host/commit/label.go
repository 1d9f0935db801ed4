package commit

import (
	"fmt"
	"strings"

	"github.com/braid-net/braid/internal/proto/mesh"
)

// Labels go with a vote. Unlike digests they are never added up: a step commits only if every host's are the same.
// A delegate compares its own site's, and does not vote if they differ. Each has been through Abridge.
type Labels struct {
	Purpose string `wire:"exact"` // from a layer that takes steps of its own among its caller's
	Text    string `wire:"exact"` // from that caller
}

// maxLabel lets a fault's Detail show two.
const maxLabel = 72

// Abridge bounds a label. Different labels stay different.
func Abridge(label string) string { return mesh.Abridge(label, maxLabel) }

// Valid implements wire.Limited.
func (l Labels) Valid() bool { return max(len(l.Purpose), len(l.Text)) <= maxLabel }

// against returns the fault of a site that has l, where another host or site has different labels.
func (l Labels) against(other Labels, site mesh.Site, whose string) Fault {
	cause, what, own, theirs := Mislabelled, "label", l.Text, other.Text
	if l.Purpose != other.Purpose { // the callers' labels are then those of unrelated steps
		cause, what, own, theirs = Mismatch, "purpose", l.Purpose, other.Purpose
	}
	return Fault{site, cause, strings.ToValidUTF8(fmt.Sprintf(`it has the %s "%s", but %s has "%s"`, what, own, whose, theirs), "")}
}
