package lab

import (
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"os"
	"strconv"
	"sync"
	"time"

	"github.com/braid-net/braid/internal/lab/wan"
)

const traceEvery = 50 * time.Millisecond

var traceColumns = []string{
	"time_s", "kind", "step", "from", "to",
	"capacity_mbps", "carried_mbps", "carried_bytes", "queue_bytes", "overflow_bytes", "note",
	"tenant_mbps", "tenant_bytes", "tenant_overflow_bytes",
}

// tracer writes the links' true state, and the steps' events, as CSV. An event
// is written when it is known, so rows are not quite in order of time. A nil
// tracer writes nothing.
type tracer struct {
	file     *os.File
	ctx      context.Context
	cancel   context.CancelFunc
	sampling sync.WaitGroup

	mu    sync.Mutex // a leaf
	csv   *csv.Writer
	zero  time.Time
	early []traceRow // from before time 0 was known
}

type traceRow struct {
	at     time.Time
	fields []string
}

func newTracer(path string) (*tracer, error) {
	if path == "" {
		return nil, nil
	}
	file, err := os.Create(path)
	if err != nil {
		return nil, fmt.Errorf("create the trace: %w", err)
	}
	t := &tracer{file: file, csv: csv.NewWriter(file)}
	t.ctx, t.cancel = context.WithCancel(context.Background())
	return t, t.csv.Write(traceColumns)
}

// follow samples the network's links until close.
func (t *tracer) follow(network *wan.Network) {
	if t == nil {
		return
	}
	t.sampling.Go(func() {
		then, before := time.Now(), network.Links()
		for due := then.Add(traceEvery); sleepUntil(t.ctx, due); due = latest(due, then).Add(traceEvery).Truncate(traceEvery) {
			now, links := time.Now(), network.Links()
			for i, link := range links {
				carried := link.CarriedBytes - before[i].CarriedBytes
				tenants := link.TenantBytes - before[i].TenantBytes
				mbps := func(bytes uint64) string { return fmt.Sprintf("%.2f", float64(bytes)*8e-6/now.Sub(then).Seconds()) }
				t.write(now, "link", "", link.From, link.To,
					fmt.Sprintf("%.2f", link.Mbps), mbps(carried),
					fmt.Sprint(carried), fmt.Sprint(link.QueueBytes), fmt.Sprint(link.OverflowBytes-before[i].OverflowBytes), "",
					mbps(tenants), fmt.Sprint(tenants), fmt.Sprint(link.TenantOverflowBytes-before[i].TenantOverflowBytes))
			}
			then, before = now, links
		}
	})
}

func (t *tracer) stepBegins(n int, r *record) {
	t.event(r.start, "step", n, "", "")
	for _, site := range r.scenario.Sites {
		t.event(r.entered[site.Name], "enter", n, site.Name, "")
	}
}

func (t *tracer) stepEnded(n int, r *record) {
	for _, site := range r.scenario.Sites {
		t.event(r.lastAt(summed, site), "summed", n, site.Name, "")
		t.event(r.lastAt(jobEnd, site), "finish", n, site.Name, string(r.outcome(site)))
		t.event(r.streamsEnd(site.Name), "streams", n, site.Name, "")
	}
}

// event records something that happened, unless its time is zero.
func (t *tracer) event(at time.Time, kind string, step int, site, note string) {
	if t != nil && !at.IsZero() {
		t.write(at, kind, strconv.Itoa(step), site, "", "", "", "", "", "", note, "", "", "")
	}
}

func (t *tracer) write(at time.Time, fields ...string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.zero.IsZero() {
		t.early = append(t.early, traceRow{at, fields})
		return
	}
	t.writeLocked(traceRow{at, fields})
}

func (t *tracer) writeLocked(row traceRow) {
	at := fmt.Sprintf("%.3f", row.at.Sub(t.zero).Seconds())
	_ = t.csv.Write(append([]string{at}, row.fields...)) // close reports any error
}

// startClock sets time 0. Only the first call counts.
func (t *tracer) startClock(zero time.Time) {
	if t == nil {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.zero.IsZero() {
		t.zero = zero
	}
	for _, row := range t.early {
		t.writeLocked(row)
	}
	t.early = nil
}

func (t *tracer) close() error {
	if t == nil {
		return nil
	}
	t.cancel()
	t.sampling.Wait()
	t.startClock(time.Now()) // in case step 0 never came
	t.csv.Flush()
	if err := errors.Join(t.csv.Error(), t.file.Close()); err != nil {
		return fmt.Errorf("write the trace: %w", err)
	}
	return nil
}
