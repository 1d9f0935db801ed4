package commit

import (
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/host/naming"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/panel"
	"github.com/braid-net/braid/internal/proto/wire"
)

func encode(m *message) []byte {
	return appendView(m.report.append(wire.Append(nil, wire.Newest, m.envelope)), wire.Newest, m.whole)
}

// largest returns a message with every field set, and as long as it can be.
func largest() *message {
	const big = maxCounter - 100
	f := Fault{mesh.MaxSites - 1, Late, strings.Repeat("x", MaxDetail)}
	l := ledger{next: big, commits: big - 1, since: big}
	for i := range 2 * maxRuns {
		l = l.aborted(Fault{mesh.Site(i), f.Cause, f.Detail}, true)
	}
	return sampleMessage(view{4, big, slices.Repeat([]entry{{5, 6, 7}}, mesh.MaxSites)}, l, f, big)
}

func sampleMessage(v view, l ledger, f Fault, count uint64) *message {
	news, whole := sampleView(panel.View{Seats: []panel.Seat{{Roster: 1}}, State: wire.Append(nil, wire.Newest, stored{v, l})})
	return &message{
		envelope{kindMessage, 1, 2, 3, 1<<64 - 1, count, true, true, f},
		report{
			failure: lost, memory: memory{true, v, l, f, news, whole}, ready: true, roster: 7, process: 9, proposal: 8, offers: offers{v, count}, spentAt: count,
			word:      naming.Word{Attempt: 1, Run: news.run, Stage: 1, Voters: news.voters, Found: []panel.RunID{{2}}},
			stepState: stepState{opened: true, voted: true, digest: Digest{9, 10}, labels: Labels{"p", "t"}, expired: true, complaint: f},
			stage:     working, missed: 5, held: 6, acceptor: acceptor[Fault]{ballot(count), ballot(count - 1), f},
		},
	}
}

// sampleView completes a draft as a view whose panel is moving.
func sampleView(v panel.View) (viewNews, *panel.View) {
	voters := []panel.Voter{{Site: 1, Relay: 2, Copy: 3, Life: 4}}
	v.Number, v.Panels = 2, []panel.Panel{{Move: 1, Voters: voters}, {Move: 3, Voters: voters}}
	return viewNews{panel.RunID{1}, v.Stamp(), true, true, false, 3, voters, Secret{}, 0}, &v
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
			m.Vote(now, m.Next(), Digest{}, Labels{})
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
