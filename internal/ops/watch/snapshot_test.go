package watch

import (
	"testing"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
)

func TestASharedLinkShowsBraidsShare(t *testing.T) {
	s := healthy(time.Now())
	s.Table[0].Links[1].Whole = 4e6
	s.Table[1].Links[2].Whole = 0.9e6 // the two are measured apart, and may cross
	shares := map[string]float64{"a b": 0.25, "b c": 1}
	for _, l := range s.Snapshot().Links {
		want, shared := shares[l.From+" "+l.To]
		if !shared {
			want = 1
		}
		if l.Shared != shared || l.Share != want {
			t.Errorf("%+v, want a share of %v", l, want)
		}
	}
	s.Plan.Routes = []mesh.Route{{From: 0, To: 2, Paths: []mesh.Path{{Rate: 2}, {Via: []mesh.Site{1}, Rate: 1}}}}
	paths := s.Route(0, 2).Paths
	if len(paths[0].Shared) != 0 || len(paths[1].Shared) != 2 || paths[1].Shared[0] != (SharedLink{"a", "b", 0.25}) {
		t.Errorf("paths %+v", paths)
	}
}

func TestEveryNodesBuildIsShown(t *testing.T) {
	s := healthy(time.Now())
	for _, b := range []mesh.Build{
		{Release: "v0.2.0", Protocol: 2, Relays: mesh.HostSet{0b10000}},
		{Release: "v0.1.0", Protocol: 1, Relays: mesh.HostSet{1}, Hosts: mesh.HostSet{0b1000_0111}},
		{Release: "v0.1.0", Protocol: 1, Hosts: mesh.HostSet{0, 0b101}, Controller: true},
	} {
		s.Table[0].Work.Add(mesh.Work{Builds: []mesh.Build{b}})
	}
	got := s.Snapshot().Sites[0].Builds
	if len(got) != 2 || got[0].Nodes() != "relays 0; hosts 0-2,7-8,10; controller" || got[1].Nodes() != "relays 4" || got[1].Protocol != 2 {
		t.Errorf("builds %+v", got)
	}
}
