package fifo

import (
	"math/rand/v2"
	"testing"
)

func TestQueueAgreesWithASlice(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var q Queue[int]
	var want []int
	for n := range 20000 {
		if len(want) == 0 || random.IntN(100) < 52 {
			q.Push(n)
			want = append(want, n)
		} else if got := q.Pop(); got != want[0] {
			t.Fatalf("popped %d, want %d", got, want[0])
		} else {
			want = want[1:]
		}
		if i := random.IntN(len(want) + 1); q.Len() != len(want) || (i < len(want) && *q.At(i) != want[i]) {
			t.Fatalf("after %d operations it has %d items, want %d, or item %d differs", n, q.Len(), len(want), i)
		}
	}
}
