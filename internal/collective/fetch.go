package collective

import (
	"errors"
	"slices"
	"time"

	"github.com/braid-net/braid/internal/commit"
	"github.com/braid-net/braid/internal/mesh"
	"github.com/braid-net/braid/internal/transport"
	"github.com/braid-net/braid/internal/wire"
)

// ErrNoResult means that no peer holds the result asked for.
var ErrNoResult = errors.New("no peer holds that result")

// fetchPatience is how long a peer may send nothing before the next is asked.
const fetchPatience = 5 * time.Second

// Fetch is a request for a result of the last committed step.
type Fetch struct {
	job     *Job
	name    opName
	dst     []byte
	have    []bool // by chunk
	missing int
	peer    int          // the rank being asked
	lacking mesh.SiteSet // the ranks that do not have it
	heard   time.Time
	request *transport.Message
	done    bool
	err     error
}

// Fetch asks a group's other members, in turn, for the result of one of its
// operations in the last committed step. It borrows dst until it is done or cancelled.
func (j *Job) Fetch(now time.Time, group, index uint32, dst []byte) *Fetch {
	step, ok := j.ledger.LastCommit()
	chunks := max((len(dst)+j.cfg.SliceSize-1)/j.cfg.SliceSize, 1)
	f := &Fetch{job: j, name: opName{step: step, group: group, index: index}, dst: dst,
		have: make([]bool, chunks), missing: chunks, peer: j.rank, lacking: mesh.SetOf(mesh.Site(j.rank))}
	j.fetches = append(j.fetches, f)
	if !ok {
		f.lacking = everyRank(len(j.sites))
	}
	f.askNext(now)
	return f
}

// Result reports whether the fetch has ended, and how.
func (f *Fetch) Result() (done bool, err error) { return f.done, f.err }

// Cancel ends the fetch.
func (f *Fetch) Cancel() { f.end(ErrNoResult) }

func (f *Fetch) end(err error) {
	if j := f.job; !f.done {
		f.done, f.err, f.dst = true, err, nil
		f.withdraw()
		j.fetches = slices.DeleteFunc(j.fetches, func(other *Fetch) bool { return other == f })
		j.Notify()
	}
}

func (f *Fetch) withdraw() {
	if f.request != nil {
		f.job.engine.transport.Cancel(f.request)
	}
}

func (f *Fetch) askNext(now time.Time) {
	j := f.job
	if f.lacking == everyRank(len(j.sites)) {
		f.end(ErrNoResult)
		return
	}
	for next := true; next; next = f.lacking.Has(mesh.Site(f.peer)) {
		f.peer = (f.peer + 1) % len(j.sites)
	}
	f.withdraw()
	m := message{kind: kindFetch, job: j.id, opName: f.name, spec: Spec{Size: len(f.dst)}}
	f.heard = now
	f.request = &transport.Message{To: j.Member(f.name.group, f.peer), Type: transport.TypeCollective, Head: m.appendHead(nil), Lasting: true}
	j.engine.transport.Send(now, f.request)
}

func (f *Fetch) tick(now time.Time) {
	if now.Sub(f.heard) > fetchPatience {
		f.askNext(now)
	}
}

func (f *Fetch) deliver(now time.Time, m message) {
	offset := int(m.slice) * f.job.cfg.SliceSize
	switch {
	case m.kind == kindMissing:
		if f.lacking = f.lacking.With(mesh.Site(m.from)); m.from == f.peer {
			f.askNext(now)
		}
	case int(m.slice) < len(f.have) && !f.have[m.slice] && len(m.body) == min(f.job.cfg.SliceSize, len(f.dst)-offset):
		copy(f.dst[offset:], m.body)
		f.have[m.slice], f.heard = true, now
		if f.missing--; f.missing == 0 {
			f.end(nil)
		}
	}
}

func (j *Job) deliverFetch(now time.Time, from mesh.Host, m message) transport.Verdict {
	if m.kind == kindFetch {
		return j.serve(now, from, m)
	}
	for _, f := range slices.Clone(j.fetches) {
		if f.name == m.opName && len(f.dst) == m.spec.Size {
			f.deliver(now, m)
		}
	}
	return transport.Used
}

// serving is a result on its way to a peer.
type serving struct {
	job      *Job
	to       mesh.Host
	name     opName
	messages []*transport.Message
	unacked  int
}

func (j *Job) serve(now time.Time, to mesh.Host, m message) transport.Verdict {
	if m.view != 0 { // or one result could be asked for under endless names
		return transport.Invalid
	}
	if slices.ContainsFunc(j.serving, func(s *serving) bool { return s.to == to && s.name == m.opName }) {
		return transport.Refused // it may be asking afresh, so answer when this copy has gone
	}
	t := j.engine.transport
	result, ok := j.committedResult(m)
	if !ok {
		m.kind = kindMissing
		t.Post(now, to, transport.TypeCollective, m.appendHead(nil), nil)
		return transport.Used
	}
	s := &serving{job: j, to: to, name: m.opName}
	j.serving = append(j.serving, s)
	m.kind = kindFetched
	for at := 0; at < len(result) || at == 0; at += j.cfg.SliceSize {
		m.slice = uint32(at / j.cfg.SliceSize)
		chunk := &transport.Message{To: to, Type: transport.TypeCollective, Class: wire.Collective,
			Head: m.appendHead(nil), Body: result[at:min(at+j.cfg.SliceSize, len(result))], Owner: s}
		s.messages = append(s.messages, chunk)
		s.unacked++
		t.Send(now, chunk)
	}
	return transport.Used
}

// committedResult returns a copy of the result that m asks for, if the caller's
// buffer still holds exactly what was committed.
func (j *Job) committedResult(m message) ([]byte, bool) {
	if j.last == nil || j.last.number != m.step {
		return nil, false
	}
	o := j.last.op(m.opName)
	if o == nil || !o.spec.spreads() || len(o.dst) != m.spec.Size {
		return nil, false
	}
	result := slices.Clone(o.dst)
	var digest commit.Digest
	for i, sl := range o.spec.cut(len(j.sites), j.cfg.SliceSize) {
		addHash(&digest, hashSlice(i, result[sl.offset:][:sl.size]))
	}
	return result, digest == o.digest
}

func (s *serving) Sending(time.Time) {}

func (s *serving) Acked(time.Time) {
	if s.unacked--; s.unacked == 0 {
		s.job.stopServing(func(other *serving) bool { return other == s })
	}
}

func (j *Job) stopServing(stop func(*serving) bool) {
	j.serving = slices.DeleteFunc(j.serving, func(s *serving) bool {
		if !stop(s) {
			return false
		}
		for _, m := range s.messages {
			j.engine.transport.Cancel(m)
		}
		return true
	})
}
