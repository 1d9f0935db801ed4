package commit

import (
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

func encode(m *message) []byte {
	return wire.Append(wire.Append(nil, wire.Newest, m.envelope), wire.Newest, m.report)
}

// largest returns a message with every field set, and as long as it can be.
func largest() *message {
	const big = maxCounter - 100
	f := Fault{mesh.MaxSites - 1, Late, strings.Repeat("x", MaxDetail)}
	l := ledger{next: big, commits: big - 1, since: big}
	for i := range 2 * maxRuns {
		l = l.aborted(Fault{mesh.Site(i), f.Cause, f.Detail}, true)
	}
	v := view{4, big, big, slices.Repeat([]entry{{5, 6}}, mesh.MaxSites)}
	return &message{
		envelope{kindMessage, 1, 2, 3, 1<<64 - 1, big, true, true, f},
		report{
			lost, memory{true, v, l},
			true, 7, big, 8, offers{v, big}, 1<<mesh.MaxSites - 1, big,
			stepState{opened: true, voted: true, digest: Digest{9, 10}, expired: true, complaint: f}, working, 5, 6, acceptor[Fault]{big, big - 1, f},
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
	f.Add(encode(&message{envelope: envelope{kind: kindMessage, incarnation: 1}}))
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
			m.ledger = m.ledger.aborted(Fault{Site: siteAt(0), Cause: Late}, false)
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
			m.Vote(now, m.Next(), Digest{})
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
