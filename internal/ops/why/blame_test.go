package why

import (
	"slices"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/trace"
)

func TestAHostThatOnlyWaitedForItsSiteIsNotLate(t *testing.T) {
	for waited, want := range map[time.Duration][]string{0: {"host c/0", "host c/1"}, 2 * time.Second: {"host c/1"}} {
		s := &step{name: func(site mesh.Site) string { return string(rune('a' + site)) }}
		for i := range 6 {
			entered := time.Duration(2+i/4*2) * time.Second
			s.hosts = append(s.hosts, &part{node: &node{Subject: mesh.HostSubject(mesh.Host{Site: mesh.Site(i / 2), ID: uint16(i % 2)})},
				Step: trace.Step{After: time.Second, Began: entered, Entered: entered, Sealed: entered, Ended: 5 * time.Second, Operations: 1, Outcome: trace.Committed}})
		}
		s.hosts[4].ForSite = waited
		s.setTimes()
		if found := s.late(nil); len(found) != 1 || !slices.Equal(found[0].Subjects, want) {
			t.Errorf("c/0 waited %v: found %+v, want %v", waited, found, want)
		}
	}
}
