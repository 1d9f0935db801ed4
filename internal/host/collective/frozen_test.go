package collective

import (
	"testing"

	"github.com/braid-net/braid/internal/host/tensor"
	"github.com/braid-net/braid/internal/lab/frozen"
)

func TestFrozenMessages(t *testing.T) {
	m := message{kind: kindPartial, job: 1, opName: opName{2, 3, 4, 5}, past: 11, slice: 6, trees: 7, ranks: 8, overloaded: true,
		spec: Spec{Kind: AllReduce, Type: tensor.BF16, Average: true, Root: 9, Size: 10}}
	frozen.Check(t, "message", m.appendHead(nil), func(b []byte) error { _, err := decodeMessage(b); return err })
}
