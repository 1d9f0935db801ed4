package admin

import (
	"slices"
	"strconv"
	"time"
)

// bucketSeconds are a quarter apart where steps usually end, so that a quantile
// shows a step that has become a fifth slower. Beyond them only the order of size matters.
var bucketSeconds = [...]float64{0.001, 0.003, 0.01, 0.03, 0.1, 0.2, 0.3, 0.5, 0.65, 0.8, 1, 1.25, 1.6, 2, 2.5, 3.2, 4, 5, 6.3, 8, 10, 12.5, 16, 20, 25, 40, 60, 120, 300}

// Durations counts how long things took. The zero value is empty.
type Durations struct {
	buckets [len(bucketSeconds) + 1]int // the last has no bound
	total   time.Duration
}

// Add counts one more.
func (d *Durations) Add(took time.Duration) {
	bucket, _ := slices.BinarySearch(bucketSeconds[:], took.Seconds())
	d.buckets[bucket]++
	d.total += took
}

// Histogram adds braid_NAME_seconds.
func (m *Metrics) Histogram(name, help string, d Durations, labels ...string) {
	name = "braid_" + name + "_seconds"
	m.declare(name, "histogram", help)
	count := 0
	for i, n := range d.buckets {
		bound := "+Inf"
		if i < len(bucketSeconds) {
			bound = strconv.FormatFloat(bucketSeconds[i], 'f', -1, 64)
		}
		count += n
		m.sample(name, "_bucket", float64(count), append(slices.Clip(labels), "le", bound))
	}
	m.sample(name, "_sum", d.total.Seconds(), labels)
	m.sample(name, "_count", float64(count), labels)
}
