package relay

import (
	"slices"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
)

func TestALaterEndingOfAHostHidesNoEarlierOne(t *testing.T) {
	r, first, other := newRig(t), mesh.Ended{Host: 1, Process: 1}, mesh.Ended{Host: 2, Process: 1}
	r.HostEnded(r.now, first)
	r.HostEnded(r.now, other)
	for later := range uint32(2 * mesh.MaxEnded) {
		last := mesh.Ended{Host: 1, Process: 2 + later}
		r.HostEnded(r.now, last)
		if list, _ := r.ended(r.now); !slices.Contains(list, first) || !slices.Contains(list, other) || !slices.Contains(list, last) {
			t.Fatalf("after %d more it reports %v", later+1, list)
		}
	}
}

func TestAnEndingIsReportedAgainOnlyWhenItsHostEndsAgain(t *testing.T) {
	r, first := newRig(t), mesh.Ended{Host: 1, Process: 1}
	r.HostEnded(r.now, first)
	r.now = r.now.Add(time.Minute)
	r.site.written[r.cfg.Site] = r.now
	row := &r.site.rows[r.cfg.Site]
	want := func(when string, reported bool) {
		if list, _ := r.ended(r.now); slices.Contains(list, first) != reported {
			t.Errorf("%s it reports %v", when, list)
		}
	}
	row.Hosts.Add(first.Host)
	want("while its successor runs", false)
	row.Hosts = nil
	want("while that is silent", false)
	row.Ended = []mesh.Ended{{Host: first.Host, Process: 2}}
	want("once another relay has seen that end", true)
}
