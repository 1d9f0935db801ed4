package tcp

import (
	"testing"
	"time"

	"github.com/braid-net/braid/internal/lab/known"
)

func TestAnIdleLaneWhoseRouteGrowsLongerDoesNotCrawl(t *testing.T) {
	known.Issue(t, "longer-route-passes-for-a-crawl", "a fast lane crawls")
	var c crawl
	now := time.Now()
	c.note(now, reading{crossed: 2e6})
	for range 24 { // only pings cross, and the kernel keeps the old route's least round trip
		now = now.Add(time.Second / 2)
		c.note(now, reading{queue: 350 * time.Millisecond, crossed: 100})
	}
	if c.holds() {
		t.Error("a fast lane crawls, though nothing has waited for it")
	}
}
