package agent

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/braid-net/braid"
	"github.com/braid-net/braid/internal/sys/limit"
)

// Agents ask each other questions.

const (
	askPort = 2
	// returnTime is ample for the ranks that outlived an agent to find its successor, which they look for 20 times a second.
	returnTime  = 10 * time.Second
	maxQuestion = maxRequest // an order lists every group
)

// A question is about a job, or else about a rank's port.
type question struct {
	Job  string  `json:"job,omitempty"`
	Hold *uint64 `json:"hold,omitempty"`
	Call *uint64 `json:"call,omitempty"` // the number of a roll call
	Port uint16  `json:"port,omitempty"`
	Died string  `json:"died,omitempty"` // news that no step has carried: see tellOfDeath
	Bid  bool    `json:"bid,omitempty"`

	Order *order `json:"order,omitempty"`
}

type answer struct {
	Gone   bool   `json:"gone"`    // no rank has it, and none will come back for it
	Here   bool   `json:"here"`    // all the job's ranks are, and the agent is not stopping
	InCall bool   `json:"in_call"` // the host takes part in that roll call
	Held   uint64 `json:"held"`    // the first step whose results are held back

	Frozen *frozen `json:"frozen,omitempty"`
	Bid    *bid    `json:"bid,omitempty"`
}

// A line is a stream between two agents.
type line struct{ *braid.Conn }

func (a *agent) call(ctx context.Context, host braid.Addr) (*line, error) {
	host.Port = askPort
	stream, err := a.endpoint.Dial(ctx, host.String())
	if err != nil {
		return nil, err
	}
	return &line{stream}, nil
}

// read takes one object. The two ends take turns, so nothing follows it.
func (l *line) read(v any) error { return json.NewDecoder(io.LimitReader(l, maxQuestion)).Decode(v) }

// ask breaks the line if it fails.
func (l *line) ask(ctx context.Context, q question, heard *answer) error {
	defer context.AfterFunc(ctx, l.Abort)()
	err := json.NewEncoder(l).Encode(q)
	if err == nil {
		err = l.read(heard)
	}
	if err != nil {
		l.Abort()
	}
	return err
}

// askOnce gives the zero answer for a host that cannot be asked.
func (a *agent) askOnce(ctx context.Context, host braid.Addr, q question) (heard answer) {
	l, err := a.call(ctx, host)
	if err == nil {
		_ = l.ask(ctx, q, &heard)
		l.Abort()
	}
	return heard
}

// answerQuestions does so until the endpoint closes, and returns why it has.
func (a *agent) answerQuestions(questions *braid.Listener) error {
	born := time.Now()
	for {
		conn, err := questions.Accept()
		if err != nil {
			return err
		}
		go a.answer(&line{conn.(*braid.Conn)}, born)
	}
}

func (a *agent) answer(l *line, born time.Time) {
	defer l.Abort()
	var held *job
	for {
		var q question
		if l.read(&q) != nil {
			break
		}
		a.mu.Lock()
		j := a.jobs[q.Job]
		a.mu.Unlock()
		var reply answer
		switch {
		case q.Bid:
			reply.Bid = j.ownBid()
		case q.Died != "" && j != nil:
			j.death.Store(&q.Died)
		case q.Call == nil && q.Hold == nil && q.Order == nil:
			reply.Gone = time.Since(born) > returnTime && !a.restarting.Load() && a.lacks(q, j)
			reply.Here = j != nil && !a.restarting.Load() && !j.lacksRank()
		case j == nil:
		case q.Call != nil:
			reply.InCall = j.isInCall(*q.Call)
		case q.Order != nil:
			held, reply.Frozen = j, j.obey(l, *q.Order)
		default:
			held, reply.Held = j, j.holdResults(l, *q.Hold)
		}
		_ = json.NewEncoder(l).Encode(reply) // if this fails, so does the next read
	}
	if held != nil {
		held.lapse(l)
	}
}

// lacks reports whether a rank that the question is about is neither here, nor alive and on its way.
func (a *agent) lacks(q question, j *job) bool {
	if q.Job == "" {
		_, open := a.ports.Load(q.Port)
		return !open && !a.isSignedFor("", int(q.Port))
	}
	if j == nil {
		return !a.isSignedFor(q.Job, 0)
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	for rank, p := range j.places {
		if !isClosed(j.full) && !p.taken && !a.isSignedFor(q.Job, rank) {
			return true
		}
	}
	return j.overLocked()
}

// isSignedFor reports whether a living process holds the sign of a job's local rank, or of a port: a lock on one byte of the
// socket's folder, which the kernel keeps while that process is paused. Where there are no such locks, a rank has only returnTime.
func (a *agent) isSignedFor(job string, number int) bool {
	folder, err := os.Open(a.folder)
	if err != nil {
		return limit.Met(err) // a rank is not called gone because the agent could not look
	}
	defer folder.Close()
	self := a.endpoint.Addr()
	hash := sha256.Sum256(fmt.Appendf(nil, "%s/%d %s %d", self.Site, self.Host, job, number))
	lock := unix.Flock_t{Type: unix.F_WRLCK, Start: int64(binary.BigEndian.Uint64(hash[:]) >> 8), Len: 1}
	return unix.FcntlFlock(folder.Fd(), unix.F_OFD_GETLK, &lock) == nil && lock.Type != unix.F_UNLCK
}

// others lists the job's hosts, but for this one.
func (j *job) others() (hosts []braid.Addr) {
	for _, site := range j.agent.endpoint.Sites() {
		ids := map[int]bool{}
		for id := 0; j.spec.Hosts == nil && id < site.Hosts; id++ {
			ids[id] = true
		}
		for _, id := range j.spec.Hosts[site.Name] {
			ids[id] = true
		}
		for _, id := range slices.Sorted(maps.Keys(ids)) {
			hosts = append(hosts, braid.Addr{Site: site.Name, Host: id})
		}
	}
	return slices.DeleteFunc(hosts, func(h braid.Addr) bool { return h == j.self })
}
