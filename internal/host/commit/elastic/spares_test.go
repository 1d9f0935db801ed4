package elastic

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/host/commit"
	"github.com/braid-net/braid/internal/proto/mesh"
)

// replaceFirst starts a spare in the place of a site's first host, and returns that. It then acts only when it is spoken to.
func (c *club) replaceFirst(site mesh.Site) *Member {
	old, other := c.at(site, 0), c.at(site, 1)
	c.roster = slices.Clone(c.roster)
	c.roster[site] = []mesh.Host{{Site: site, ID: 2}, other.cfg.Self}
	c.tune = func(cfg *Config) { cfg.Firsts, cfg.Replaces = old.cfg.Firsts, []mesh.Host{old.cfg.Self} }
	c.start(site)
	c.hosts[other.cfg.Self], c.tune = other, nil
	return old
}

// The sole member's other host has voted, and has the only copy of its part. So the run must be fenced before the job is revived.
func TestASpareRevivesTheJobThoughTheHostThatItReplacesWakes(t *testing.T) {
	for _, asleep := range []time.Duration{time.Second, 2 * time.Second, 5 * time.Second, time.Minute} {
		t.Run(fmt.Sprint(asleep), func(t *testing.T) {
			c := newClub(t, 2)
			c.relays.HostCounts = []int{3, 2}
			c.at(1, 1).Resign(c.now)
			c.run(time.Second)
			c.at(1, 1).DropReserve()
			c.run(time.Second)
			c.wantMembers(mesh.SetOf(0))
			c.at(0, 1).Vote(c.now, c.at(0, 1).Next(), commit.Digest{1, 2}, commit.Labels{})
			c.run(time.Second)
			c.cut[c.roster[0][0]] = true
			old := c.replaceFirst(0)
			c.run(asleep)
			clear(c.cut)
			c.run(10 * time.Second)
			if !errors.Is(old.Err(), commit.ErrReplaced) {
				t.Errorf("the old host is told %v", old.Err())
			}
			c.each(pair, func(e *Member) {
				if e.Err() != nil {
					t.Fatalf("%v is told %v", e.cfg.Self, e.Err())
				}
			})
			c.drawLevel(mesh.SetOf(0))
			c.until("the job is revived", func() bool { return c.seated(0) })
			c.run(time.Second)
			if c.vote(mesh.SetOf(0)) != 1 {
				t.Error("the spare's site does not commit")
			}
		})
	}
}
