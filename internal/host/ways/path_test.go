package ways

import (
	"testing"
	"time"

	"github.com/braid-net/braid/internal/proto/wire"
)

func TestANeedlessTimeoutLengthensLaterOnesOnlySoFarAndForAWhile(t *testing.T) {
	p := &Path{RTT: 100 * time.Millisecond, Delay: 50 * time.Millisecond, Capacity: 1e9}
	timeout := func() time.Duration { return p.Timeout(wire.Collective, wire.ChunkSize) }
	usual := timeout()
	p.Overdue(usual * 11 / 10)
	if timeout() <= usual*11/10 {
		t.Errorf("a chunk that is as late would time out again, after %v", timeout())
	}
	p.Overdue(10 * usual)
	if timeout() > mostOverdue*usual {
		t.Errorf("after a long pause it is %v, and was %v", timeout(), usual)
	}
	for range 3 * overdueMemory {
		p.Delivered(time.Unix(1, 0), wire.Collective, wire.ChunkSize, p.RTT, 0, 0)
	}
	if timeout() != usual {
		t.Errorf("after many prompt chunks it is %v, and was %v", timeout(), usual)
	}
}
