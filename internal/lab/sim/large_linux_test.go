package sim

import (
	"testing"
	"time"

	"github.com/braid-net/braid/internal/lab/scenario"
)

func TestLargeCallsUseEveryLinkAndFewBytes(t *testing.T) {
	uneven := standard(t, "steady").Scale(200)
	for _, c := range []struct {
		kind        string
		on          *scenario.Scenario
		size, root  int
		limit, most float64 // over the floor, and over the least bytes
	}{
		{"broadcast", uneven, 40e6, 0, 1.4, 1.15},
		{"broadcast", uneven, 40e6, 5, 1.4, 1.15},
		{"all-gather", uneven, 8e6, 0, 1.4, 1.15},
		{"reduce-scatter", uneven, 40e6, 0, 1.4, 1.15},
		{"reduce", uneven, 40e6, 5, 1.4, 1.15},
		{"send", even(3, 50, 100), 32e6, 0, 1.5, 1.55}, // half of it crosses two links
	} {
		t.Run(c.kind, func(t *testing.T) {
			heavy(t)
			job := beginCalls(t, cluster(len(c.on.Sites), 1, 1), c.on, 0)
			got := job.time(c.kind, c.size, 1, c.root, 1, time.Second)
			t.Log(got)
			job.expect(got.overFloor() <= c.limit && got.bytes <= c.most, "%v", got)
		})
	}
}

func TestEachKindSendsLittleMoreThanItNeeds(t *testing.T) {
	heavy(t)
	job := beginCalls(t, cluster(4, 1, 1), even(4, 100, 100), 0)
	for _, kind := range []string{"all-reduce", "broadcast", "all-gather", "reduce-scatter", "reduce", "gather", "scatter", "all-to-all"} {
		got := job.time(kind, 12e6, 1, 1, 1, time.Second)
		t.Log(kind, got)
		job.expect(got.bytes <= 1.15, "%s: %v", kind, got)
	}
}

func TestALargeStepDoesNotBeginWithDetours(t *testing.T) {
	heavy(t)
	job := beginCalls(t, cluster(6, 1, 1), standard(t, "steady").Scale(200), 0)
	got := job.time("all-reduce", 12e6, 1, 0, 1, time.Second)
	t.Log(got)
	job.expect(got.bytes <= 1.015, "%v", got)
}
