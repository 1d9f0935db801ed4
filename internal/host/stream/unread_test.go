package stream_test

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"testing"

	"github.com/braid-net/braid/internal/host/stream"
)

// One end uploads, half-closes and reads to the end. The other reads some or all, answers and closes, on a link that reorders.
func TestACloseIsACleanEndOnlyIfAllWasRead(t *testing.T) {
	for seed := range uint64(200) {
		r := rand.New(rand.NewPCG(seed, 0))
		e := newEnds(t)
		near, far := e.connect()
		e.Loss, e.Delay = 0.3*r.Float64(), r.Float64()
		size, answer := 1+r.IntN(1<<r.IntN(20)), noise(r.IntN(3)*r.IntN(100_000))
		wanted := []int{0, r.IntN(size), size - 1, size, size}[r.IntN(5)]
		if n, _ := near.Write(e.Now, noise(size)); n != size {
			t.Fatalf("seed %d: %d bytes of %d were taken", seed, n, size)
		}
		if r.IntN(2) == 0 {
			near.CloseWrite(e.Now)
		}
		read := 0
		e.Until("the reader has what it wants", func() bool {
			n, _ := far.Read(e.Now, make([]byte, wanted-read))
			read += n
			return read == wanted
		})

		got, err := e.carry(far, near, answer, far.Close)
		want := io.EOF
		if read < size {
			want = stream.ErrReset
		}
		if !errors.Is(err, want) || !bytes.Equal(got, answer) {
			t.Fatalf("seed %d: %d bytes of %d were read; the writer got %d of an answer of %d, and then %v", seed, read, size, len(got), len(answer), err)
		}
	}
}
