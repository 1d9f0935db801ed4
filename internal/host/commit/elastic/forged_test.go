package elastic

import (
	"slices"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/host/commit"
	"github.com/braid-net/braid/internal/host/commit/committest"
	"github.com/braid-net/braid/internal/proto/mesh"
)

func TestARelayThatForgesAWillCannotSplitAnElasticOutcome(t *testing.T) {
	c := newClub(t, 3)
	c.each(third, func(e *Member) { c.cut[e.cfg.Self] = true })
	c.vote(third)
	heir := c.at(2, 0)
	for f := range fates {
		for _, will := range committest.ForgedWills(heirOf(heir.record.job, heir.standing.seat, f), heir.record.steps.Committed()) {
			heir.Inherit(c.now, will)
		}
	}
	if _, decided := heir.Outcome(0); decided || heir.Err() != nil {
		t.Errorf("it has believed a forged will: decided %v, error %v", decided, heir.Err())
	}
}

func TestAnElasticRunTakesWhatIsUnsignedOnlyOnceAnOlderHostComes(t *testing.T) {
	c := newClub(t, 3)
	secret := c.at(0, 0).views.Secret
	for _, told := range []commit.Secret{secret, {}} {
		c.start(2)
		c.run(time.Second)
		c.each(pair|third, func(e *Member) {
			if e.views.Secret != told || secret == (commit.Secret{}) {
				t.Errorf("with older hosts %v, %v tells %x and not %x", c.older, e.cfg.Self, e.views.Secret, told)
			}
		})
		c.older = c.roster[2][1:]
	}
}

// asCarried returns a copy of a notice, with no secret if either end speaks protocol 2.
func asCarried(b []byte, from, to mesh.Host, older []mesh.Host) []byte {
	if n, err := decodeNotice(b); err == nil && (slices.Contains(older, from) || slices.Contains(older, to)) {
		n.postscript = commit.Postscript{}
		return n.encode()
	}
	return slices.Clone(b)
}
