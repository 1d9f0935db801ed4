package fixed

import (
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/host/commit"
	"github.com/braid-net/braid/internal/host/commit/committest"
	"github.com/braid-net/braid/internal/host/naming"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/panel"
	"github.com/braid-net/braid/internal/proto/wire"
)

func encode(m *message) []byte {
	return commit.AppendView(m.report.append(wire.Append(nil, m.envelope)), m.whole)
}

// largest returns a message with every field set, and as long as it can be.
func largest() *message {
	const big = commit.MaxCounter - 100
	f := commit.Fault{Site: mesh.MaxSites - 1, Cause: commit.Late, Detail: strings.Repeat("x", commit.MaxDetail)}
	l := commit.Ledger{Next: big, Commits: big - 1, Since: big}
	for i := range 2 * commit.MaxRuns {
		l = l.Aborted(commit.Fault{Site: mesh.Site(i), Cause: f.Cause, Detail: f.Detail}, true)
	}
	return sampleMessage(view{4, big, slices.Repeat([]entry{{5, 6, 7}}, mesh.MaxSites)}, l, f, big)
}

func sampleMessage(v view, l commit.Ledger, f commit.Fault, count uint64) *message {
	news, whole := committest.SampleView(panel.View{Seats: []panel.Seat{{Roster: 1}}, State: wire.Append(nil, stored{v, l})})
	return &message{
		envelope{commit.KindMessage, 1, 2, 3, 1<<64 - 1, count, true, true, f, false},
		report{
			failure: commit.Lost, memory: memory{true, v, l, f, news, whole}, ready: true, roster: 7, process: 9, proposal: 8, offers: offers{v, count}, spentAt: count,
			word:      naming.Word{Attempt: 1, Run: news.Run, Stage: 1, Voters: news.Voters, Found: []panel.RunID{{2}}},
			StepState: commit.StepState{Opened: true, Voted: true, Digest: commit.Digest{9, 10}, Labels: commit.Labels{Purpose: "p", Text: "t"}, Expired: true, Complaint: f},
			stage:     commit.Working, missed: 5, held: 6, acceptor: commit.Acceptor[commit.Fault]{Promised: commit.Ballot(count), Accepted: commit.Ballot(count - 1), Value: f},
		},
	}
}

func TestMessageRoundTrip(t *testing.T) {
	b := encode(largest())
	if got, err := decode(b); err != nil || !reflect.DeepEqual(got, largest()) {
		t.Fatalf("%d bytes decode to %+v, %v", len(b), got, err)
	}
	for n := range b {
		if _, err := decode(b[:n]); err == nil {
			t.Fatalf("the first %d bytes were accepted", n)
		}
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(encode(largest()))
	f.Add(encode(&message{envelope: envelope{kind: commit.KindMessage, incarnation: 1}}))
	f.Fuzz(func(t *testing.T, b []byte) {
		m, err := decode(b)
		if err != nil {
			return
		}
		if again, err := decode(encode(m)); err != nil || !reflect.DeepEqual(m, again) {
			t.Fatalf("%+v came back as %+v, %v", m, again, err)
		}
	})
}

// FuzzReceive has a member hear anything at all from a peer, before its first
// view or in the middle of a step. A peer that lies can ruin the job, but must
// not make a member panic, spin, or send what others cannot parse.
func FuzzReceive(f *testing.F) {
	setUp := func(t testing.TB, early bool) *world {
		w := newWorld(t, 1, 2, 2, 1)
		w.each(w.start)
		if !early {
			w.await("the view", time.Second, inView)
			w.voteExcept(w.at(1, 1))
		}
		w.pass(wan + wan/2)
		return w
	}
	w := setUp(f, false)
	for to, n := range w.nodes {
		for _, p := range n.neighbours {
			m := *p.state
			m.sequence += 100
			from := slices.Index(w.nodes, w.find(p.host))
			f.Add(false, byte(from), byte(to), encode(&m))
			m.ledger = m.ledger.Aborted(commit.Fault{Site: siteAt(0), Cause: commit.Late}, false)
			f.Add(true, byte(from), byte(to), encode(&m))
		}
	}
	f.Fuzz(func(t *testing.T, early bool, from, to byte, b []byte) {
		w := setUp(t, early)
		m := w.nodes[int(to)%len(w.nodes)].Member
		m.cfg.Send = func(_ mesh.Host, msg []byte) {
			if sent, err := decode(msg); err != nil || !sent.fits(m.sites) {
				t.Fatalf("sent %x: %v", msg, err)
			}
		}
		if m.Receive(w.now, w.nodes[int(from)%len(w.nodes)].host, b) != nil {
			return
		}
		for now := w.now; now.Sub(w.now) < 2*patience; now = m.Deadline() {
			m.Vote(now, m.Next(), commit.Digest{}, commit.Labels{})
			m.Suspect(now)
			m.Settled()
			m.Outcome(m.Next() - 1)
			m.Tick(now)
			if !m.Deadline().After(now) {
				t.Fatal("due again at once")
			}
		}
	})
}
