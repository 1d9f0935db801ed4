package agent

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/braid-net/braid"
)

// Version is the newest of the local protocol. It changes when an agent that ignored a new field would give a wrong answer.
// Those since oldestVersion have only added fields, so their clients are served alike.
const Version, oldestVersion = 4, 2

// Limits on what one rank can make the agent hold.
const (
	maxPacket     = 64 << 10
	maxRequest    = 16 << 20 // in a file; a join takes 6 bytes for each rank that it lists
	maxMessage    = 8 << 10  // of an error, whose reply must fit a packet though each byte be escaped
	maxLocalRanks = 1024
	maxSegments   = 256     // clients' segments grow by an eighth each, so 40 hold 20 GB
	maxUnanswered = 1 << 16 // 30 GB in DDP's buckets is about 7,000 operations
	maxTimeout    = 30 * 24 * time.Hour
)

// longestPatience bounds how long the agent waits on behalf of a rank that has gone. A job may
// wait far longer for a silent site, whose links can return; a dead rank's memory should not wait with it.
const longestPatience = 30 * time.Second

// A request is one packet from a rank. Type says which other fields count.
type request struct {
	ID   uint64 `json:"id"`
	Type string `json:"type"`

	Version    int  `json:"version"` // hello
	AskForSeat bool `json:"ask_for_seat"`

	Job       jobSpec `json:"job"` // join
	LocalRank int     `json:"local_rank"`

	Src   span   `json:"src"` // operations and fetch
	Dst   span   `json:"dst"`
	DType string `json:"dtype"`
	Op    string `json:"op"`
	Shift uint8  `json:"shift"`
	Group *int   `json:"group"` // nil for the rank's own
	Root  int    `json:"root"`
	Index int    `json:"index"`

	Offset  int   `json:"offset"` // share_state and take_state
	Rest    int   `json:"rest"`
	Lengths []int `json:"lengths"` // of each group's part

	Address  string `json:"address"` // dial
	Greets   bool   `json:"greets"`
	Port     uint16 `json:"port"` // listen
	Outlasts bool   `json:"outlasts_agent"`

	Abort     string `json:"abort"` // commit
	Label     string `json:"label"`
	Announce  string `json:"announce"`
	Abstain   bool   `json:"abstain"`
	TimedOut  bool   `json:"timed_out"`
	Finish    bool   `json:"finish"`
	TimeoutMS int64  `json:"timeout_ms"` // commit, fetch and join

	Spans     []reportedSpan `json:"spans"`      // commit
	LateSpans []reportedSpan `json:"late_spans"` // of the rank's step before
	came      time.Time

	InMS int64 `json:"in_ms"` // expect

	objectRequest
}

// jobSpec is what all the ranks of a job must agree on.
type jobSpec struct {
	Name          string                 `json:"name"`
	LocalSize     int                    `json:"local_size"`
	Hosts         map[string][]int       `json:"hosts"`
	Members       map[string][]int       `json:"members"`
	OwnRanks      []int                  `json:"own_ranks"` // the host of each of this site's ranks: see deal.go
	Teams         int                    `json:"teams"`
	Dealt         bool                   `json:"dealt"` // see dealt.go
	Weights       map[string]int         `json:"weights"`
	Schedule      string                 `json:"schedule"`
	Reproducible  bool                   `json:"reproducible"`
	Codec         string                 `json:"codec"`
	ErrorFeedback bool                   `json:"error_feedback"`
	PatienceMS    int64                  `json:"patience_ms"`
	MinSites      int                    `json:"min_sites"`
	Spares        map[string]map[int]int `json:"spares"`
	Layout        string                 `json:"layout"`
	ExcludeLate   bool                   `json:"exclude_late"`
	KeepPlace     bool                   `json:"keep_place"`
	GraceMS       int64                  `json:"grace_ms"`
	CheckFounders bool                   `json:"check_founders"`
	NoRejoin      bool                   `json:"no_rejoin"`      // nobody will take the place of a rank that has gone
	Outlasts      bool                   `json:"outlasts_agent"` // see resume.go
	Follows       bool                   `json:"follows_agent"`  // a join that waits goes on at the next agent, and so does an elastic job: see retire.go
	Ticket        *ticket                `json:"ticket"`         // from the host's last agent

	founding uint64 // from the ticket of an elastic job's rank, which its host's others need not share
}

// A span is a range of bytes in one of the rank's segments.
type span struct {
	Segment int `json:"segment"`
	Offset  int `json:"offset"`
	Length  int `json:"length"`
}

// A reply answers the request with the same ID.
type reply struct {
	ID    uint64   `json:"id"`
	Error *failure `json:"error,omitempty"`

	Version int      `json:"version,omitempty"`
	Site    string   `json:"site,omitempty"`
	Host    int      `json:"host"`
	Sites   []string `json:"sites,omitempty"`
	Address string   `json:"address,omitempty"`
	Commits uint64   `json:"commits"`

	SiteIDs map[string]int `json:"site_ids,omitempty"`
	Gone    string         `json:"gone,omitempty"` // see whoHasGone
	Over    bool           `json:"over,omitempty"` // see job.isOver

	FirstDealt int   `json:"first_dealt,omitempty"` // see dealt.go
	Hosts      []int `json:"hosts,omitempty"`

	// Of the one packet that answers no request.
	Restarting bool    `json:"restarting,omitempty"`
	Ticket     *ticket `json:"ticket,omitempty"`

	// Of an elastic job.
	Members     []string `json:"members,omitempty"`
	Behind      bool     `json:"behind,omitempty"`
	StateWanted bool     `json:"state_wanted,omitempty"`
	Returning   bool     `json:"returning,omitempty"`
	Length      int      `json:"length,omitempty"`
	Missed      bool     `json:"missed,omitempty"` // see braid.Job.AskForSeat
	SeatPending bool     `json:"seat_pending,omitempty"`
	Groups      []int    `json:"groups,omitempty"`   // of the shards that the rank carries, in their order
	Carriers    []int    `json:"carriers,omitempty"` // the site's rank that carries each shard

	objectReply
}

// A failure is an error as a rank sees it.
type failure struct {
	Kind    string `json:"kind"`
	Message string `json:"message"`
	Step    uint64 `json:"step"`
	Site    string `json:"site,omitempty"`
	Cause   string `json:"cause,omitempty"` // of an abort, of a job's loss, or of a refused join

	Announcement string `json:"announcement,omitempty"`
}

// errStepFailed answers an operation whose step cannot commit. The rank's
// commit request then learns the outcome.
var errStepFailed = errors.New("the operation's step failed")

func describe(err error) *failure {
	if err == nil {
		return nil
	}
	message := err.Error()
	f := &failure{Kind: "invalid", Message: message[:min(len(message), maxMessage)]}
	if aborted, ok := errors.AsType[*braid.AbortedError](err); ok {
		f.Kind, f.Step, f.Site = "aborted", aborted.Step, aborted.Site
		f.Cause = aborted.Cause.String()
		if aborted.Cause == braid.Announced {
			f.Announcement = aborted.Detail
		}
	} else if doubt, ok := errors.AsType[*braid.InDoubtError](err); ok {
		f.Kind, f.Step, f.Site = "in_doubt", doubt.Step, doubt.Site
	} else if errors.Is(err, braid.ErrReplaced) {
		f.Kind, f.Cause = "job_lost", "replaced"
	} else if errors.Is(err, braid.ErrJobEnded) {
		f.Kind, f.Cause = "job_lost", "finished"
	} else if errors.Is(err, braid.ErrJobLost) {
		f.Kind = "job_lost"
	} else if errors.Is(err, braid.ErrExcluded) {
		f.Kind = "excluded"
	} else if errors.Is(err, braid.ErrNoResult) {
		f.Kind = "no_result"
	} else if errors.Is(err, braid.ErrSettings) {
		f.Cause = "settings"
	} else if errors.Is(err, errStepFailed) {
		f.Kind = "step_failed"
	}
	return f
}

func decodeRequest(packet []byte) (request, error) {
	req := request{came: time.Now()}
	if err := json.Unmarshal(packet, &req); err != nil {
		return req, fmt.Errorf("malformed request: %w", err)
	}
	for _, ms := range []int64{req.TimeoutMS, req.InMS, req.Job.PatienceMS, req.Job.GraceMS} {
		if ms < 0 || ms > maxTimeout.Milliseconds() {
			return req, fmt.Errorf("malformed request: %d ms is not between 0 and %v", ms, maxTimeout)
		}
	}
	return req, nil
}

// decodeFile reads a request that was too large for a packet.
func decodeFile(file *os.File) (request, error) {
	content, err := io.ReadAll(io.NewSectionReader(file, 0, maxRequest))
	if err != nil {
		return request{}, fmt.Errorf("read a request's file: %w", err)
	}
	return decodeRequest(content)
}

func (r request) timeout() time.Duration { return time.Duration(r.TimeoutMS) * time.Millisecond }

// lasts reports whether the job's ranks understand the news of a restart.
func (s jobSpec) lasts() bool { return s.Outlasts || s.Follows }

func (s jobSpec) patience() time.Duration {
	if s.PatienceMS == 0 {
		return longestPatience
	}
	return min(time.Duration(s.PatienceMS)*time.Millisecond, longestPatience)
}

// in returns the bytes of memory that the span names.
func (s span) in(memory []byte) ([]byte, error) {
	if s.Offset < 0 || s.Length < 0 || s.Offset > len(memory) || s.Length > len(memory)-s.Offset {
		return nil, fmt.Errorf("%d bytes at offset %d do not fit segment %d of %d bytes", s.Length, s.Offset, s.Segment, len(memory))
	}
	return memory[s.Offset:][:s.Length:s.Length], nil
}
