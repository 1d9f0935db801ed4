package udp

import (
	"testing"

	"github.com/braid-net/braid/internal/proto/mesh"
)

func TestOnlyReorderingThatLastsIsADefect(t *testing.T) {
	bad, good, idle := Tally{Taken: 500, Reordered: 50}, Tally{Taken: 500}, Tally{Taken: 5}
	for name, c := range map[string]struct {
		seconds []Tally
		told    int
	}{
		"a route gets shorter, twice": {[]Tally{good, bad, bad, good, bad, bad, good}, 0},
		"all the time":                {[]Tally{bad, bad, bad, bad, good}, 2},
		"in every short step":         {[]Tally{bad, idle, bad, idle, bad, idle, bad}, 2},
	} {
		var watch Watch
		var sum Tally
		told := 0
		for _, second := range c.seconds {
			sum.Taken += second.Taken
			sum.Reordered += second.Reordered
			if watch.Defects(sum)&mesh.Reordered != 0 {
				told++
			}
		}
		if told != c.told {
			t.Errorf("%s: told of reordering %d times, want %d", name, told, c.told)
		}
	}
}
