package bench

import (
	"encoding/json"
	"fmt"
	"io"
	"strings"
	"time"
)

// An Output receives one host's results as they come.
type Output interface {
	Begin(Header)
	Iteration(Iteration)
	Row(Row)
	End(wrong int64)
}

// Header says who is measuring what.
type Header struct {
	Site     string   `json:"-"`
	Host     int      `json:"-"`
	Sites    []string `json:"sites"`
	Rings    int      `json:"rings"`
	DType    string   `json:"dtype"`
	Schedule string   `json:"schedule"`
	Codec    string   `json:"codec"`
}

// Iteration is what this host saw of one iteration. Times are by its own clock.
type Iteration struct {
	Index  int   `json:"index"`
	Bytes  int64 `json:"size"`
	Warmup bool  `json:"warmup"`

	Start       time.Time `json:"-"`
	End         time.Time `json:"-"`        // when it learnt of the commit
	SyncSeconds float64   `json:"sync_s"`   // from Start to End, retries included
	LateSeconds float64   `json:"late_s"`   // past the agreed start; raise --lead if not 0
	Attempts    int       `json:"attempts"` // 1 unless a step aborted
	Members     []string  `json:"members"`  // whose inputs were summed; without this site if it was catching up
	Wrong       int64     `json:"wrong"`    // elements, and streams that were not exact

	Streams        int       `json:"streams"`        // received here
	FailedStreams  int       `json:"failed_streams"` // due here, and not whole by the timeout
	StreamsEnd     time.Time `json:"-"`
	StreamsSeconds float64   `json:"streams_s"`

	elapsed time.Duration // what a Row counts: the all-reduce, or else the streams
}

// Row sums up one size, for this host and its peers at the other sites.
type Row struct {
	Bytes        int64   `json:"size"`
	Count        int64   `json:"count"`
	Iterations   int     `json:"iterations"`
	Microseconds float64 `json:"time_us"` // the mean, over iterations, of the slowest peer's
	AlgGBPerS    float64 `json:"algbw_gb_s"`
	BusGBPerS    float64 `json:"busbw_gb_s"`
	Wrong        int64   `json:"wrong"` // warm-ups included

	total time.Duration
}

func (r *Row) add(it Iteration, slowest time.Duration, wrong int64) {
	r.Bytes = it.Bytes
	r.Wrong += wrong
	if !it.Warmup {
		r.Iterations++
		r.total += slowest
	}
}

// finish works out the bandwidths as nccl-tests does, with sites for ranks.
func (r Row) finish(width, sites int) Row {
	r.Count = r.Bytes / int64(width)
	if r.total > 0 {
		seconds := r.total.Seconds() / float64(r.Iterations)
		r.Microseconds = seconds * 1e6
		r.AlgGBPerS = float64(r.Bytes) / 1e9 / seconds
		r.BusGBPerS = r.AlgGBPerS * 2 * float64(sites-1) / float64(sites)
	}
	return r
}

// Table returns an Output that writes the columns of nccl-tests.
func Table(w io.Writer) Output { return &table{w: w} }

type table struct {
	w     io.Writer
	dtype string
	rows  int
	busGB float64
}

func (t *table) Begin(h Header) {
	const format = "# %10s  %12s  %6s  %6s  %12s  %8s  %8s  %6s\n"
	t.dtype = h.DType
	fmt.Fprintf(t.w, "# all-reduce between %s; rings %d, schedule %s, codec %s; seen from %s/%d\n#\n",
		strings.Join(h.Sites, ", "), h.Rings, h.Schedule, h.Codec, h.Site, h.Host)
	fmt.Fprintf(t.w, format, "size", "count", "type", "redop", "time", "algbw", "busbw", "#wrong")
	fmt.Fprintf(t.w, format, "(B)", "(elements)", "", "", "(us)", "(GB/s)", "(GB/s)", "")
}

func (t *table) Iteration(Iteration) {}

func (t *table) Row(r Row) {
	t.rows++
	t.busGB += r.BusGBPerS
	fmt.Fprintf(t.w, "%12d  %12d  %6s  %6s  %12.0f  %8.4f  %8.4f  %6d\n",
		r.Bytes, r.Count, t.dtype, "sum", r.Microseconds, r.AlgGBPerS, r.BusGBPerS, r.Wrong)
}

func (t *table) End(wrong int64) {
	verdict := "OK"
	if wrong > 0 {
		verdict = "FAILED"
	}
	fmt.Fprintf(t.w, "# Out of bounds values : %d %s\n# Avg bus bandwidth    : %.4f\n", wrong, verdict, t.busGB/float64(max(t.rows, 1)))
}

// JSON returns an Output that writes one object a line, so that a run that is
// cut short still leaves its results.
func JSON(w io.Writer) Output { return &lines{w: w} }

type lines struct {
	w      io.Writer
	header Header
}

// write opens each line with a label, so that many hosts' files can be concatenated.
func (l *lines) write(kind string, v any) {
	object, _ := json.Marshal(v) // plain data cannot fail
	fmt.Fprintf(l.w, `{"type":%q,"site":%q,"host":%d,%s`+"\n", kind, l.header.Site, l.header.Host, object[1:])
}

func (l *lines) Begin(h Header) {
	l.header = h
	l.write("begin", h)
}

func (l *lines) Iteration(it Iteration) {
	l.write("iteration", struct {
		Iteration
		StartUnix      float64 `json:"start_unix"`
		EndUnix        float64 `json:"end_unix"`
		StreamsEndUnix float64 `json:"streams_end_unix,omitempty"`
	}{it, unixSeconds(it.Start), unixSeconds(it.End), unixSeconds(it.StreamsEnd)})
}

func (l *lines) Row(r Row) { l.write("size", r) }

func (l *lines) End(wrong int64) { l.write("end", map[string]int64{"wrong": wrong}) }

func unixSeconds(t time.Time) float64 {
	if t.IsZero() {
		return 0
	}
	return float64(t.UnixMicro()) / 1e6
}
