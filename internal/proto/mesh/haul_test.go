package mesh

import (
	"slices"
	"testing"
)

func TestOnlySoundTiesMakeAHaul(t *testing.T) {
	table := NewTable(4)
	for from := range table {
		table[from].Age = 0
		for to := range table {
			table[from].Links[to].Up = from != to
		}
	}
	first := Pair{0, 2}
	table[0].Ties = []Tie{{3, first}, {200, first}}
	table[1].Ties = []Tie{{2, Pair{0, 3}}, {3, first}, {0, Pair{99, 1}}}
	table[0].Work.To[2].Tree, table[1].Work.To[3].Stream, table[1].Work.To[2].Tree = 1, 2, 4
	want := []Pair{first, {0, 3}, {1, 3}}
	if hauls := table.Hauls(); len(hauls) != 1 || !slices.Equal(hauls[0].Links, want) || !slices.Equal(table.Haul(Pair{1, 3}), want) {
		t.Errorf("the hauls are %v", hauls)
	}
	if table.Waiting(0, 3) != 3 || table.Waiting(1, 2) != 4 {
		t.Errorf("%d bytes wait for the haul, and %d for a link that is tied to one of its followers", table.Waiting(0, 3), table.Waiting(1, 2))
	}
	table[0].Links[2].Up = false
	if table.Tied(1, 3) {
		t.Error("a link is tied to one that is down")
	}
}
