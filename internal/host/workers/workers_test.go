package workers

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/host/reduce"
	"github.com/braid-net/braid/internal/host/tensor"
	"github.com/braid-net/braid/internal/host/transport"
	"github.com/braid-net/braid/internal/lab/badge"
	"github.com/braid-net/braid/internal/proto/drive"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

// lone is a host that is its job's only member, and has no ports.
type lone struct {
	*Pool
	job     *reduce.Job
	attempt *reduce.Attempt
}

func (*lone) Tick(time.Time)                          {}
func (*lone) Deadline() time.Time                     { return time.Now().Add(time.Hour) }
func (*lone) Hold()                                   {}
func (*lone) Release(bool)                            {}
func (*lone) Failed(time.Time, reduce.Fault)          {}
func (l *lone) Worked(now time.Time)                  { l.attempt.Advance(now) }
func (*lone) Sent(int)                                {}
func (*lone) Arrived(time.Time, mesh.Site, int, bool) {}

// newLone returns one whose rushes begin and end at random turns of its lock.
func newLone(t *testing.T) *lone {
	l, random := new(lone), rand.New(rand.NewPCG(1, 1))
	sender := transport.New(transport.Config{Hosts: []int{1}, Relays: []uint8{0}, Credentials: badge.Of(mesh.Host{}), Rand: random}, time.Now())
	engine := reduce.NewHost(sender, sender.Access, new(mesh.Numbering))
	l.job = engine.NewJob(1, reduce.Config{SliceSize: 1 << 10})
	l.job.SetMembers(mesh.NewPlacement([][]mesh.Host{{{}}}, nil), nil)
	driver := drive.New(l, func(time.Time) {
		if l.Pool != nil {
			l.rush.on.Store(random.IntN(3) > 0)
			l.Dispatch()
		}
	})
	pool := Start(driver, engine, l)
	driver.Do(func(time.Time) { l.Pool = pool })
	t.Cleanup(driver.Stop)
	t.Cleanup(pool.Stop)
	return l
}

func TestFramesKeepTheirOrderInAndOutOfARush(t *testing.T) {
	const frames = 2000
	l := newLone(t)
	var readers sync.WaitGroup
	for range 4 {
		readers.Go(func() {
			var next uint32
			r := l.NewReader(func(_ time.Time, f *wire.Frame) {
				if got := binary.BigEndian.Uint32(f.B); got != next {
					t.Errorf("frame %d came in place of %d", got, next)
				}
				next++
			})
			for i := range uint32(frames) {
				r.Add(&wire.Frame{B: binary.BigEndian.AppendUint32(nil, i)})
				if i%5 == 4 {
					r.EndBurst(i%2 == 0)
				}
			}
			r.Wait()
			if next != frames {
				t.Errorf("%d frames of %d had been delivered", next, frames)
			}
		})
	}
	readers.Wait()
}

func TestEveryTaskIsDoneInAndOutOfARush(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(rushProcessors))
	l, done := newLone(t), make(chan struct{})
	src, dst := make([]byte, 4<<20), make([]byte, 4<<20)
	for i := range src {
		src[i] = byte(i ^ i>>10)
	}
	l.driver.Do(func(now time.Time) {
		l.attempt = l.job.Begin(now, 1, 0, l)
		l.attempt.Add(reduce.Request{Spec: reduce.Spec{Kind: reduce.AllReduce, Type: tensor.I32, Size: len(src)},
			Dst: dst, Src: reduce.NewInput(src), Done: func(time.Time) { close(done) }}).Start(now)
		l.attempt.Seal()
		l.attempt.Advance(now)
	})
	<-done
	if !bytes.Equal(dst, src) {
		t.Error("the sum of one input differs from it")
	}
}

func TestARushNeedsTasksAndProcessors(t *testing.T) {
	var r rush
	now := time.Unix(1, 0)
	r.count(now, 0, most)
	for _, c := range []struct {
		name              string
		tasks, processors int
		after             time.Duration
		want              bool
	}{
		{"too few", rushTasks - 1, most, rushPeriod, false},
		{"enough", rushTasks, most, rushPeriod, true},
		{"a lull", rushTasks / 2, most, rushPeriod, true},
		{"a rest", rushTasks, most, time.Second, false},
		{"a small machine", rushTasks, rushProcessors - 1, rushPeriod, false},
	} {
		now = now.Add(c.after)
		if r.count(now, c.tasks, c.processors); r.on.Load() != c.want {
			t.Errorf("%s: a rush is %v", c.name, !c.want)
		}
	}
}
