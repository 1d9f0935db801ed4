package elastic

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/host/commit"
	"github.com/braid-net/braid/internal/host/commit/committest"
	"github.com/braid-net/braid/internal/host/custody"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/panel"
	"github.com/braid-net/braid/internal/proto/wire"
)

func sampleNotice() *notice {
	hosts := func(site mesh.Site, ids ...uint16) (all []mesh.Host) {
		for _, id := range ids {
			all = append(all, mesh.Host{Site: site, ID: id})
		}
		return all
	}
	seats := []Seat{{Hosts: hosts(0, 0, 1), Weight: 1, delegate: 7, id: 8}, {Hosts: hosts(1, 9, 1, 2, 4), Weight: 3, delegate: 5, id: 6},
		{Hosts: hosts(2, 0), Weight: 1, delegate: 3, id: 4}}
	r := record{job: 99, round: 1, kept: 1}.reseated(0, seats).ruled(ruling{commit.Fault{Site: 2, Cause: commit.TooFew, Detail: "why"}, 1, 0, false}).reseated(mesh.SetOf(2), nil)
	viewNews, whole := committest.SampleView(r.draft())
	return &notice{
		address{kind: commit.KindNotice, settings: commit.Mix(commit.Mix(0, 0), 1) << 8, incarnation: 5, echo: 7, generation: 2, sequence: 3, replaces: []uint16{0},
			token: 11, read: 13, claim: claim{seated: 1, established: true, age: 9000, succeeds: 6}},
		news{record: r, ViewNews: viewNews, whole: whole, standing: standing{seat: 6, health: missingHost, wants: 2, progress: progress{3, 4}, ready: true},
			team: 1, replayed: progress{2, 3}, outrun: true, stepState: commit.StepState{Opened: true, Watched: true, Voted: true, Digest: commit.Digest{1, 2}},
			serves: true, report: siteReport{seats[1].Hosts, wordList{custody.Holds, custody.Holds, custody.Lacks, custody.Doubts}}, sources: []hostList{seats[0].Hosts},
			offer: seats[1], heads: hosts(2, 0), stage: commit.Working, unheard: 5, acceptor: commit.Acceptor[ruling]{Promised: 33, Accepted: 33, Value: ruling{commit.Fault{Site: 0, Cause: commit.Late, Detail: ""}, 1, 4, true}}},
	}
}

func (n *notice) encode() []byte {
	return commit.AppendView(wire.Append(wire.Append(nil, n.address), n.news), n.whole)
}

func TestANoticeSurvivesItsEncoding(t *testing.T) {
	want := sampleNotice()
	b := want.encode()
	if got, err := decodeNotice(b); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, %v\nwant %+v", got, err, want)
	}
	for size := range b {
		if _, err := decodeNotice(b[:size]); err == nil {
			t.Errorf("%d of %d bytes were taken for a notice", size, len(b))
		}
	}
}

func FuzzNoticesNeverPanic(f *testing.F) {
	f.Add(sampleNotice().encode())
	f.Fuzz(func(t *testing.T, b []byte) {
		roster, now := [][]mesh.Host{{{Site: 0, ID: 0}, {Site: 0, ID: 1}}, {{Site: 1, ID: 9}}}, time.Unix(1, 0)
		for _, self := range roster[0] {
			e := New(Config{Config: commit.Config{Self: self, Hosts: roster, Incarnation: 7, Send: func(mesh.Host, []byte) {},
				Ask: func(mesh.Site, panel.Question) {}, Cluster: committest.NewRelays(1)}, MinSites: 1, Weight: 1}, now)
			for _, from := range []mesh.Host{roster[1][0], roster[0][0], roster[0][1]} {
				_ = e.Receive(now, from, b) // most are malformed
				e.Vote(now, e.Next(), commit.Digest{1, 2}, commit.Labels{})
				now = now.Add(time.Second)
				e.Tick(now)
				e.Suspect(now)
			}
		}
	})
}

// A seat of a few bytes is read as up to 4,096 hosts.
func TestANoticeWithThousandsOfSeatsIsRefusedUnread(t *testing.T) {
	seat := Seat{Weight: 1, id: 1}
	for id := range uint16(mesh.MaxHosts) {
		seat.Hosts = append(seat.Hosts, mesh.Host{ID: id})
	}
	n := sampleNotice()
	n.record.seats = slices.Repeat([]Seat{seat}, 5000)
	b := n.encode()
	allocations := testing.AllocsPerRun(1, func() {
		if _, err := decodeNotice(b); err == nil {
			t.Error("it was accepted")
		}
	})
	if allocations > 1000 {
		t.Errorf("refusing it took %.0f allocations", allocations)
	}
}
