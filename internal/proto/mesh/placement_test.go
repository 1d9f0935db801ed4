package mesh

import "testing"

func TestGroupsGoToASitesHostsInTurnUnlessTheyAreDealt(t *testing.T) {
	hosts := [][]Host{{{1, 0}, {1, 3}}, {{4, 0}, {4, 1}}}
	p := NewPlacement(hosts, map[Site][]Host{4: {{4, 1}, {4, 1}, {4, 0}}})
	for group, want := range [][2]Host{{{1, 0}, {4, 1}}, {{1, 3}, {4, 1}}, {{1, 0}, {4, 0}}, {{1, 3}, {4, 1}}} {
		if got := [2]Host{p.Host(uint32(group), 0), p.Host(uint32(group), 1)}; got != want {
			t.Errorf("group %d is at %v, not %v", group, got, want)
		}
	}
}
