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
		if list, _ := r.records.ended(r.now); !slices.Contains(list, first) || !slices.Contains(list, other) || !slices.Contains(list, last) {
			t.Fatalf("after %d more it reports %v", later+1, list)
		}
	}
}

func TestAnEndingIsReportedAgainOnlyWhenItsHostEndsAgain(t *testing.T) {
	r, first := newRig(t), mesh.Ended{Host: 1, Process: 1}
	r.HostEnded(r.now, first)
	r.now = r.now.Add(time.Minute)
	r.written[r.cfg.Site] = r.now
	row := &r.rows[r.cfg.Site]
	want := func(when string, reported bool) {
		if list, _ := r.records.ended(r.now); slices.Contains(list, first) != reported {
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

func TestAWillIsKeptHoweverLongItsHeirIsAway(t *testing.T) {
	r, now := newRig(t), time.Unix(1e9, 0)
	r.KeepWill(now, mesh.Will{Seal: 7})
	if wills := r.records.wills(now.AddDate(1, 0, 0)); len(wills) != 1 {
		t.Errorf("a year later it has %v", wills)
	}
}

func TestADeathIsStillToldAfterALongOutage(t *testing.T) {
	r, now := newRig(t), time.Unix(1e9, 0)
	r.HostEnded(now, mesh.Ended{Process: 7})
	for _, outage := range []time.Duration{time.Hour, 24 * time.Hour, 365 * 24 * time.Hour} {
		told := 0
		for second := range 60 {
			list, _ := r.records.ended(now.Add(outage + time.Duration(second)*time.Second))
			told += len(list)
		}
		if told < 3 { // a host looks once a second
			t.Errorf("after %v the relay has forgotten it", outage)
		}
	}
}
