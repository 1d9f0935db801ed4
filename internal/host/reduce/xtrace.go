package reduce

import (
	"fmt"
	"time"

	"github.com/braid-net/braid/internal/host/schedule"
)

var tracing = schedule.X("trace", 0) > 0

type xkey struct {
	Name
	slice int
}
type xev struct {
	from, to              int
	result                bool
	queued, sent, arrived float64
	urgent                bool
}

var xlog = map[xkey][]*xev{}

func (a *Attempt) xt(now time.Time) float64 { return now.Sub(a.begun).Seconds() }

func (o *Op) xarrive(now time.Time, m Message) {
	if tracing {
		for _, e := range xlog[xkey{o.name, int(m.slice)}] {
			if e.from == m.from && e.to == o.attempt.job.rank && e.result == (m.Kind == kindResult) && e.arrived == 0 {
				e.arrived = o.attempt.xt(now)
			}
		}
	}
}

func (o *Op) xlast(now time.Time, i int) {
	if !tracing || o.attempt.missing > 0 {
		return
	}
	a := o.attempt
	at, result, text := a.job.rank, true, ""
	for {
		var last *xev
		for _, e := range xlog[xkey{o.name, i}] {
			if e.to == at && e.result == result && (last == nil || e.arrived > last.arrived) {
				last = e
			}
		}
		if last == nil && result {
			result = false
			continue
		} else if last == nil {
			break
		}
		d := a.job.host.access.Table[last.from].Links[last.to].RTT.Seconds() / 2
		text = fmt.Sprintf(" %.2f %d%s%d q%3.0f x%3.0f d%2.0f", last.queued, last.from, map[bool]string{true: "=", false: "+"}[result], last.to, 1e3*(last.sent-last.queued), 1e3*(last.arrived-last.sent-d), 1e3*d) + " |" + text
		at = last.from
	}
	fmt.Printf("TR %d %.3f %s\n", a.step, a.xt(now), text)
}
