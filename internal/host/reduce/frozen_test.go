package reduce

import (
	"testing"

	"github.com/braid-net/braid/internal/host/tensor"
	"github.com/braid-net/braid/internal/lab/frozen"
)

func TestFrozenMessages(t *testing.T) {
	m := Message{Kind: kindPartial, Job: 1, Name: Name{2, 3, 4, 5}, past: 11, slice: 6, trees: 7, ranks: 8, overloaded: true,
		spec: Spec{Kind: AllReduce, Type: tensor.BF16, Average: true, Root: 9, Size: 10}}
	frozen.Check(t, "message", m.AppendHead(nil), func(b []byte) error { _, err := Decode(b); return err })
}
