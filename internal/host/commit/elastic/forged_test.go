package elastic

import (
	"testing"
	"time"

	"github.com/braid-net/braid/internal/host/commit"
	"github.com/braid-net/braid/internal/host/commit/committest"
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

func TestASiteThatRestartsIsToldTheRunsSecret(t *testing.T) {
	c := newClub(t, 3)
	secret := c.at(0, 0).views.Secret
	c.start(2)
	c.run(time.Second)
	c.each(pair|third, func(e *Member) {
		if e.views.Secret != secret || secret == (commit.Secret{}) {
			t.Errorf("%v tells %x and not %x", e.cfg.Self, e.views.Secret, secret)
		}
	})
}
