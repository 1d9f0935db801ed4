package reduce

import (
	"bytes"
	"encoding/binary"
	"math"
	"testing"

	"github.com/braid-net/braid/internal/host/codec"
	"github.com/braid-net/braid/internal/host/tensor"
)

func TestAResidualThatIsDamagedBetweenStepsIsDropped(t *testing.T) {
	var input []byte
	for i := range 1024 {
		input = binary.LittleEndian.AppendUint32(input, math.Float32bits(float32(math.Sin(float64(i)))))
	}
	step := func(residual *carried) (result []byte, next *carried) {
		task := Task{dst: make([]byte, len(input)), divisor: 1, residual: residual, nextResidual: &carried{values: make([]byte, len(input))}}
		task.sum = codec.Sum{Slice: codec.Slice{Type: tensor.F32, Codec: codec.Int4}, Own: input}
		task.addTotal(new(codec.Worker))
		if task.err != nil {
			t.Fatal(task.err)
		}
		return task.dst, task.nextResidual
	}
	plain, residual := step(nil)
	if fed, _ := step(residual); bytes.Equal(fed, plain) {
		t.Error("a sound residual was not fed back")
	}
	binary.LittleEndian.PutUint32(residual.values, math.Float32bits(1e6))
	if fed, _ := step(residual); !bytes.Equal(fed, plain) {
		t.Error("a damaged residual was added to the result")
	}
}
