package collective

import (
	"errors"
	"slices"
	"time"

	"github.com/braid-net/braid/internal/host/transport"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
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
	have    map[uint64]bool // by the offset of a chunk; every peer cuts a result alike
	missing int             // bytes
	peer    int             // the rank being asked
	lacking mesh.SiteSet    // the ranks that do not have it
	heard   time.Time
	request *transport.Message
	done    bool
	err     error
}

// Fetch asks a group's other members, in turn, for the result of one of its
// operations in the last committed step. It borrows dst until it is done or cancelled.
func (j *Job) Fetch(now time.Time, group, index uint32, dst []byte) *Fetch {
	step, ok := j.ledger.LastCommit()
	f := &Fetch{job: j, name: opName{step: step, group: group, index: index}, dst: dst,
		have: make(map[uint64]bool), missing: len(dst), peer: j.rank, lacking: mesh.SetOf(mesh.Site(j.rank))}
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
	to := j.Member(f.name.group, f.peer)
	f.request = &transport.Message{To: to, Type: transport.TypeCollective, Head: m.appendHead(nil, j.engine.transport.Protocol(to)), Lasting: true}
	j.engine.transport.Send(now, f.request)
}

func (f *Fetch) tick(now time.Time) {
	if now.Sub(f.heard) > fetchPatience {
		f.askNext(now)
	}
}

func (f *Fetch) deliver(now time.Time, m message) {
	if m.kind == kindMissing {
		f.lacking = f.lacking.With(mesh.Site(m.from))
		if m.from == f.peer {
			f.askNext(now)
		}
		return
	}
	r := wire.NewReader(m.body)
	offset, data := r.U64(), r.Rest()
	fits := len(data) <= len(f.dst) && offset <= uint64(len(f.dst)-len(data))
	if r.Err() != nil || !fits {
		return
	}
	f.heard = now // a new peer begins with what the last one had sent, and is not silent for that
	if f.have[offset] {
		return
	}
	f.have[offset] = true
	f.missing -= copy(f.dst[offset:], data)
	if f.missing == 0 {
		f.end(nil)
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
