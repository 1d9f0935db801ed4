package forward

import (
	"bytes"
	"io"
	"runtime"
	"sync"
	"testing"
)

// lull is a reader that says when it is reached, and then waits to end.
type lull struct {
	reached func()
	over    <-chan struct{}
}

func (l lull) Read([]byte) (int, error) {
	l.reached()
	<-l.over
	return 0, io.EOF
}

func TestIdleConnectionsHoldLittleMemory(t *testing.T) {
	const connections = 1000
	data := bytes.Repeat([]byte("seven b"), 50_000)
	var records, copied bytes.Buffer
	_ = sendRecords(&records, bytes.NewReader(data))
	_ = receiveRecords(&copied, bytes.NewReader(records.Bytes()))
	if !bytes.Equal(copied.Bytes(), data) {
		t.Fatal("the records do not hold the data")
	}
	heap := func() int {
		var stats runtime.MemStats
		runtime.GC()
		runtime.GC() // which empties pools
		runtime.ReadMemStats(&stats)
		return int(stats.HeapAlloc)
	}
	var idle sync.WaitGroup
	thenIdle := func(b []byte) io.Reader {
		idle.Add(1)
		return io.MultiReader(bytes.NewReader(b), lull{idle.Done, t.Context().Done()})
	}
	before := heap()
	for range connections {
		go sendRecords(io.Discard, thenIdle(data))
		go receiveRecords(io.Discard, thenIdle(records.Bytes()))
	}
	idle.Wait()
	if each := (heap() - before) / connections; each > 100<<10 {
		t.Errorf("each holds %d KiB", each>>10)
	}
}
