package braid

import (
	"cmp"
	"fmt"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/sys/steplog"
)

// defaultStepLogBytes always holds the last month of steps that take 15 s, among six sites.
const defaultStepLogBytes = 256_000_000

// WithStepLog writes a line of JSON for every step to a file, whatever the node file says. With the one before it, whose name
// ends in ".1", it stays within maxBytes; 0 means 256 MB. That gains the means to say afterwards why a step was slow, and no speed.
// It is off because a host may have no disk to spare: turn it on for any long run (journal/record.md).
func WithStepLog(path string, maxBytes int64) Option {
	return func(o *options) { o.stepLog, o.stepLogBytes = path, maxBytes }
}

func (e *Endpoint) openStepLog(o options) (err error) {
	if path := cmp.Or(o.stepLog, e.node.StepLog); path != "" {
		e.stepLog, err = steplog.Open(path, cmp.Or(o.stepLogBytes, e.node.StepLogBytes, defaultStepLogBytes), o.log)
	}
	if err != nil {
		return fmt.Errorf("%v: step_log: %w", e.node.Identity, err)
	}
	return nil
}

func (e *Endpoint) closeStepLog() {
	if e.stepLog != nil {
		e.stepLog.Close()
	}
}

func (e *Endpoint) unloggedSteps() uint64 {
	if e.stepLog == nil {
		return 0
	}
	return e.stepLog.Dropped()
}

func (e *Endpoint) logStepLocked(s *stepRecord) {
	if e.stepLog != nil {
		names, self := e.names, e.core.Self()
		e.stepLog.Add(func() any { return s.line(&names, self) })
	}
}

// stepLine is described in docs/operating.md.
type stepLine struct {
	Time     time.Time `json:"time"`
	Host     string    `json:"host"`
	Job      string    `json:"job"`
	Step     *uint64   `json:"step,omitempty"`
	Label    string    `json:"label,omitempty"`
	Purpose  string    `json:"purpose,omitempty"`
	Outcome  outcome   `json:"outcome"`
	Cause    string    `json:"cause,omitempty"`
	Blamed   string    `json:"blamed,omitempty"`
	Reason   string    `json:"reason,omitempty"`
	Doubted  bool      `json:"doubted,omitempty"`
	Replayed bool      `json:"replayed,omitempty"`
	Members  []string  `json:"members"`

	TookS  float64                       `json:"took_s"`
	SyncS  float64                       `json:"sync_s"`
	FloorS float64                       `json:"floor_s,omitempty"`
	Last   awaitedLine                   `json:"last,omitzero"`
	WaitsS map[string]map[string]float64 `json:"waits_s,omitempty"`

	Operations    int `json:"operations"`
	InputBytes    int `json:"input_bytes"`
	SentBytes     int `json:"sent_bytes"`
	ReceivedBytes int `json:"received_bytes"`
}

type awaitedLine struct {
	Site string `json:"site"`
	Need string `json:"need"`
}

func (s *stepRecord) line(names *mesh.Numbering, self mesh.Host) *stepLine {
	seconds := func(d time.Duration) float64 { return float64(d.Microseconds()) / 1e6 }
	l := &stepLine{Time: s.ended.UTC(), Host: Addr{Site: names[self.Site], Host: int(self.ID)}.String(), Job: mesh.Printable(s.job), Step: s.number,
		Label: mesh.Printable(s.labels.Text), Purpose: mesh.Printable(s.labels.Purpose), Outcome: s.outcome, Doubted: s.doubted, Replayed: s.replayed,
		Members: []string{}, TookS: seconds(s.ended.Sub(s.began)), SyncS: seconds(s.sync), FloorS: seconds(s.floor), WaitsS: map[string]map[string]float64{},
		Operations: s.operations, InputBytes: s.input, SentBytes: s.sent, ReceivedBytes: s.received}
	if s.cause != 0 {
		l.Cause, l.Blamed, l.Reason = s.causeName(), names[s.fault.Site], mesh.Printable(s.fault.Detail)
	}
	for _, site := range s.members.Sites() {
		l.Members = append(l.Members, names[site])
	}
	if s.last.For != 0 {
		l.Last = awaitedLine{names[s.last.Site], s.last.For.String()}
	}
	for _, w := range s.waits {
		site := names[w.Site]
		if l.WaitsS[site] == nil {
			l.WaitsS[site] = map[string]float64{}
		}
		l.WaitsS[site][w.For.String()] = seconds(w.took)
	}
	return l
}
