package admin

import (
	"fmt"
	"runtime/metrics"
	"slices"
	"strconv"

	"github.com/braid-net/braid/internal/proto/release"
	"github.com/braid-net/braid/internal/proto/wire"
	"github.com/braid-net/braid/internal/sys/config"
)

// Metrics is one scrape, in Prometheus's text format. Values are read from the
// state machines when asked for, so the data path pays nothing for them.
type Metrics struct {
	labels   []string // on every sample
	names    []string
	families map[string][]byte
}

func newMetrics(labels ...string) *Metrics {
	return &Metrics{labels: labels, families: map[string][]byte{}}
}

// Gauge adds a sample of braid_NAME. Labels are pairs of a name and a printable value.
func (m *Metrics) Gauge(name, help string, value float64, labels ...string) {
	m.add("braid_"+name, "gauge", help, value, labels)
}

// Flag adds a gauge that is 1 or 0.
func (m *Metrics) Flag(name, help string, on bool, labels ...string) {
	value := 0.0
	if on {
		value = 1
	}
	m.Gauge(name, help, value, labels...)
}

// Counter adds a sample of braid_NAME_total.
func (m *Metrics) Counter(name, help string, value float64, labels ...string) {
	m.add("braid_"+name+"_total", "counter", help, value, labels)
}

func (m *Metrics) add(name, kind, help string, value float64, labels []string) {
	m.declare(name, kind, help)
	m.sample(name, "", value, labels)
}

func (m *Metrics) declare(name, kind, help string) {
	if m.families[name] == nil {
		m.names = append(m.names, name)
		m.families[name] = fmt.Appendf(nil, "# HELP %s %s\n# TYPE %s %s\n", name, help, name, kind)
	}
}

func (m *Metrics) sample(name, suffix string, value float64, labels []string) {
	b := append(m.families[name], name+suffix...)
	separator := '{'
	for pair := range slices.Chunk(slices.Concat(m.labels, labels), 2) {
		b, separator = fmt.Appendf(b, "%c%s=%q", separator, pair[0], pair[1]), ','
	}
	m.families[name] = fmt.Appendf(b, "} %s\n", strconv.FormatFloat(value, 'f', -1, 64))
}

func (m *Metrics) text() []byte {
	var text []byte
	for _, name := range m.names {
		text = append(text, m.families[name]...)
	}
	return text
}

// process adds what every role has.
func (m *Metrics) process(node *config.Node, health Health) {
	m.Gauge("node_info", "The node's role, its release, and the wire protocol that it speaks.", 1,
		"role", string(node.Role), "protocol", strconv.Itoa(wire.Protocol), "release", release.Name())
	m.Flag("ready", "Whether /readyz succeeds.", health.Unready == "")
	for _, p := range health.Problems {
		m.Gauge("diagnosis", "A problem that stands now; see docs/runbook.md.", 1, "code", string(p.Code), "subject", p.Subject, "severity", string(p.Severity))
	}
	m.Gauge("certificate_expiry_timestamp_seconds", "When the node's certificate expires.", float64(node.Credentials.Expiry().Unix()))
	samples := []metrics.Sample{{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"},
		{Name: "/sched/goroutines:goroutines"}, {Name: "/gc/heap/allocs:objects"}}
	metrics.Read(samples)
	m.Gauge("memory_bytes", "Memory that the Go runtime holds.", float64(samples[0].Value.Uint64()-samples[1].Value.Uint64()))
	m.Gauge("goroutines", "Goroutines running.", float64(samples[2].Value.Uint64()))
	m.Counter("allocations", "Objects allocated on the heap.", float64(samples[3].Value.Uint64()))
}
