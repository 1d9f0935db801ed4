package braid

import (
	"fmt"
	"os"
	"runtime"
	"syscall"
	"time"

	"github.com/braid-net/braid/internal/host/transport"
	"github.com/braid-net/braid/internal/proto/xc"
)

func (e *Endpoint) timeline() {
	if !xc.On("t") || e.node.SiteID() != 0 {
		return
	}
	f, _ := os.Create("/tmp/timeline")
	var cpu, held time.Duration
	var sent uint64
	for {
		var credit, lag, tasks, arrived, queue int
		began := time.Now()
		for range 10 {
			time.Sleep(10 * time.Millisecond)
			e.driver.Do(func(time.Time) {
				h := e.core.Holds()
				if h[transport.HeldForCredit] {
					credit++
				}
				if h[transport.HeldForLag] || h[transport.HeldForWindow] {
					lag++
				}
				t, a := e.core.Collectives.Tasks()
				tasks, arrived = tasks+t, arrived+a
				queue += int(e.core.Wait(1).Milliseconds())
			})
		}
		var u syscall.Rusage
		_ = syscall.Getrusage(0, &u)
		c, took := time.Duration(u.Utime.Nano()+u.Stime.Nano()), time.Since(began).Seconds()
		e.driver.Do(func(time.Time) {
			s, l := e.core.Stats().SentBytes, e.core.Access.Table[0].Links[1]
			if e.core.Collectives.Busy() || s-sent > 1e6 {
				fmt.Fprintf(f, "G%.0f cap%.0f w%d cpu%.1f/%d L%.0f t%d/%d q%d c%d l%d r%d\n", float64(s-sent)*8e-9/took, l.Capacity*8e-9, l.Width, (c-cpu).Seconds()/took, runtime.GOMAXPROCS(0),
					100*(e.driver.Held-held).Seconds()/took, tasks/10, arrived/10, queue/10, credit, lag, e.core.Stats().Resent)
			} else if sent != 0 {
				fmt.Fprint(f, ".")
			}
			cpu, held, sent = c, e.driver.Held, s
		})
	}
}
