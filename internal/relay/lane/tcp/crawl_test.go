package tcp

import (
	"testing"
	"time"

	"github.com/braid-net/braid/internal/lab/known"
)

// What a lane reads in each reportTime. A longer route looks like a queue, since the kernel keeps the old least round trip.
var (
	idle     = reading{queue: 350 * time.Millisecond, crossed: 10}
	trickles = reading{queue: 350 * time.Millisecond, crossed: 500, unsent: true}
	flows    = reading{queue: 350 * time.Millisecond, crossed: 50_000, unsent: true}
)

// crawlsWithin repeats a reading for a time, and reports whether the lane crawled at any point of it.
func crawlsWithin(c *crawl, d time.Duration, r reading) (crawled bool) {
	for range d / reportTime {
		c.note(c.at.Add(reportTime), r)
		crawled = crawled || c.holds()
	}
	return crawled
}

func TestAFastLaneDoesNotTakeALongerRouteForACrawl(t *testing.T) {
	var c crawl
	crawlsWithin(&c, time.Second, flows)
	for step := range 5 {
		if crawlsWithin(&c, 12*time.Second, idle) {
			t.Fatalf("it crawls while idle before step %d", step)
		}
		if crawlsWithin(&c, 2*time.Second, trickles) || crawlsWithin(&c, time.Second, flows) {
			t.Fatalf("it crawls while step %d gathers speed", step)
		}
	}
}

func TestAFastLaneCrawlsWhileItsLinkIsSlow(t *testing.T) {
	var c crawl
	crawlsWithin(&c, time.Second, flows)
	if !crawlsWithin(&c, 6*time.Second, trickles) {
		t.Fatal("it does not crawl, though data waits")
	}
	for range 5 {
		crawlsWithin(&c, crawlLife/2, idle)
		if !c.holds() {
			t.Fatal("a pause between chunks ends the crawl")
		}
		crawlsWithin(&c, time.Second, trickles)
	}
	crawlsWithin(&c, crawlLife, idle)
	if c.holds() {
		t.Fatal("it goes on crawling with nothing to send")
	}
}

func TestALaneThatWasNeverFastCrawlsBeforeItTakesChunks(t *testing.T) {
	if !crawlsWithin(new(crawl), reportTime, reading{queue: time.Second, crossed: 500}) {
		t.Fatal("it does not crawl behind a queue")
	}
}

func TestALossyStepOnALongerRouteIsNoCrawl(t *testing.T) {
	var c crawl
	crawlsWithin(&c, time.Second, flows)
	if crawlsWithin(&c, 12*time.Second, idle) || crawlsWithin(&c, 20*time.Second, trickles) {
		t.Fatal("it crawls, though its data adds no delay")
	}
	if !crawlsWithin(&c, time.Second, reading{queue: time.Second, crossed: 500, unsent: true}) {
		t.Fatal("it does not crawl behind a queue of its own")
	}
}

func TestALaneThatWasNeverFastDoesNotTakeALongerRouteForACrawl(t *testing.T) {
	known.Issue(t, "longer-route-passes-for-a-crawl", "it crawls while idle")
	if crawlsWithin(new(crawl), 12*time.Second, idle) {
		t.Fatal("it crawls while idle")
	}
}

func TestAnIdleLaneWhoseRouteGrowsLongerDoesNotCrawl(t *testing.T) {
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
