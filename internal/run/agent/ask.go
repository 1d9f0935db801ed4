package agent

import (
	"context"
	"encoding/json"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/braid-net/braid"
)

// Agents ask each other questions, each on a stream of its own. No answer bears on what a step commits.

const (
	askPort = 2
	// returnTime is ample for the ranks that outlived an agent to find its successor, which they look for 20 times a second.
	returnTime  = 10 * time.Second
	maxQuestion = maxPacket
)

// A question is about a job, or else about a rank's port.
type question struct {
	Job  string `json:"job,omitempty"`
	Hold *hold  `json:"hold,omitempty"`
	Port uint16 `json:"port,omitempty"`
}

type answer struct {
	Gone bool   `json:"gone"` // no rank has it, and none will come back for it
	Held uint64 `json:"held"` // the first step whose results are held back
}

func (a *agent) ask(ctx context.Context, host braid.Addr, q question) (heard answer, err error) {
	host.Port = askPort
	stream, err := a.endpoint.Dial(ctx, host.String())
	if err != nil {
		return heard, err
	}
	defer stream.Abort()
	defer context.AfterFunc(ctx, stream.Abort)()
	if err := json.NewEncoder(stream).Encode(q); err != nil {
		return heard, err
	}
	err = json.NewDecoder(io.LimitReader(stream, maxQuestion)).Decode(&heard)
	return heard, err
}

// answerQuestions does so until the endpoint closes.
func (a *agent) answerQuestions(questions *braid.Listener) {
	born := time.Now()
	for {
		conn, err := questions.Accept()
		if err != nil {
			return
		}
		go func() {
			stream := conn.(*braid.Conn)
			defer stream.Abort()
			var q question
			if json.NewDecoder(io.LimitReader(stream, maxQuestion)).Decode(&q) != nil {
				return
			}
			reply := a.answer(stream.RemoteAddr().(braid.Addr), q)
			reply.Gone = reply.Gone && time.Since(born) > returnTime && !a.restarting.Load()
			_ = json.NewEncoder(stream).Encode(reply)
			_, _ = stream.Read(make([]byte, 1)) // until the asker has it
		}()
	}
}

func (a *agent) answer(from braid.Addr, q question) answer {
	if q.Job == "" {
		_, open := a.ports.Load(q.Port)
		return answer{Gone: !open}
	}
	a.mu.Lock()
	j := a.jobs[q.Job]
	a.mu.Unlock()
	switch {
	case j == nil:
		return answer{Gone: true}
	case q.Hold != nil:
		return answer{Held: j.holdResults(from, *q.Hold)}
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	return answer{Gone: j.overLocked() || !isClosed(j.full)}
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
