package workload

import (
	"encoding/json"
	"io"
	"sync"
	"time"
)

// The runner and a worker talk in lines of JSON over a Unix socket, away from
// the emulated network. The worker says which Host it is. Then every Command
// but Resend and GiveUp gets one Reply:
//
//	Join, then for each step: Prepare, Enter, Check
//
// A worker that restarts is sent Join and the present step's commands again.
// It exits when the socket closes.

// Command is one request to a worker. Exactly one field is set.
type Command struct {
	Join    *Workload `json:",omitempty"` // open the endpoint and join the job
	Prepare *int      `json:",omitempty"` // generate this step's data
	Enter   *Enter    `json:",omitempty"`
	Check   *Check    `json:",omitempty"`
	Resend  *Host     `json:",omitempty"` // this host restarted, and lost its streams
	GiveUp  bool      `json:",omitempty"` // the elastic job has gone on without this host: answer now
}

// Enter starts the prepared step. The reply comes when the host has finished it.
type Enter struct {
	Step     int
	At       time.Time // when this host enters; a backward pass comes before
	Start    time.Time // when the last site does; the origin of samples
	Deadline time.Time // when to stop retrying
}

// Check asks for the step's results to be verified. Every site hashes all of
// its results, and compares one of Parts parts with the true sum.
type Check struct{ Part, Parts int }

// Reply answers a command. With Error set, the worker cannot go on.
type Reply struct {
	Error    string    `json:",omitempty"`
	Finished *Finished `json:",omitempty"`
	Checked  *Checked  `json:",omitempty"`
}

// Outcome is how a step ended at a host.
type Outcome string

// The outcomes, as the report spells them.
const (
	Committed Outcome = "committed"
	Aborted   Outcome = "aborted"
	InDoubt   Outcome = "in_doubt"
	Excluded  Outcome = "excluded"
)

// Attempt is one try at a step.
type Attempt struct {
	Number  uint64
	Outcome Outcome
	Reason  string `json:",omitempty"`
}

// Finished is the reply to Enter.
type Finished struct {
	Outcome  Outcome  // of the last attempt; empty without a job
	Members  []string // the sites that it committed among
	Attempts []Attempt
	Summed   time.Time            // when the last attempt's operations had all ended, before the commit
	JobEnd   time.Time            // when the host held the committed result, or gave up
	Read     map[string]time.Time // by sending site: when its last stream was read to the end
	Unread   int                  // streams still missing at the deadline
}

// Checked is the reply to Check.
type Checked struct {
	Wrong         []string          // results and streams that were not what was sent
	Digests       map[int]string    // by shard, if the step committed
	Reorder       map[int]int64     // by tick: out-of-order bytes held, where not zero
	Paths         map[int][]PathUse // by second since Enter.Start; cumulative
	PeakReorder   int64
	StreamRetries int
	Counters      Counters // since the last Check
	Goroutines    int
}

// SampleEvery is the length of a tick. All hosts sample at the same instants,
// so that their figures can be added.
const SampleEvery = 20 * time.Millisecond

// PathUse is the bytes that a host has sent along one path.
type PathUse struct {
	To    string
	Via   string // the sites between, separated by commas
	Bytes uint64
}

// Counters are an endpoint's counts of trouble.
type Counters struct {
	Resent     uint64 `json:"resent_chunks"`
	Duplicates uint64 `json:"duplicate_chunks"`
	Rejected   uint64 `json:"rejected_frames"`
}

// Add adds other to c.
func (c *Counters) Add(other Counters) {
	c.Resent += other.Resent
	c.Duplicates += other.Duplicates
	c.Rejected += other.Rejected
}

// Channel carries the conversation. Any goroutine may Send; one may Receive.
type Channel struct {
	io.Closer
	decoder *json.Decoder

	mu      sync.Mutex // keeps lines whole
	encoder *json.Encoder
}

// NewChannel returns a channel that owns conn.
func NewChannel(conn io.ReadWriteCloser) *Channel {
	return &Channel{Closer: conn, decoder: json.NewDecoder(conn), encoder: json.NewEncoder(conn)}
}

// Send writes one message.
func (c *Channel) Send(message any) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.encoder.Encode(message)
}

// Receive reads one message.
func (c *Channel) Receive(message any) error { return c.decoder.Decode(message) }
