package panel

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"reflect"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/lab/badge"
	"github.com/braid-net/braid/internal/proto/mesh"
)

// storedByRelease is every key and value that storeSamples left on a disk at commit bfd7c2bb. It is never written again.
const storedByRelease = "testdata/stored-bfd7c2bb.txt"

var (
	storedVerbs     = []Verb{Claim, Store, Accept, Fence, Close, End}
	storedStandings = []Standing{Claimed, Open, Open, Fenced, Closed, Ended}
)

func storedQuestion(n int) Question {
	v := View{Firsts: []mesh.Host{{ID: 1}}, Revision: 7, Noted: true}
	if storedVerbs[n] != Claim {
		v.Number, v.Seats, v.State = 3, []Seat{{Process{mesh.Host{ID: 1}, 2}, 8}}, []byte("state")
		v.Panels = []Panel{{2, []Voter{{0, 1, 3, 4}}}}
	}
	next := v
	next.Number++
	return Question{Ticket: Ticket{Name: 5, Run: RunID{byte(n + 1)}.AsSigned(), Verb: storedVerbs[n]}, Elastic: n%2 == 0,
		View: v, Ballot: Ballot{6, 9}, Successor: next, Gone: []Process{{mesh.Host{ID: 1}, 2}}}
}

func storedWills() (wills []mesh.Will) {
	for n := range uint64(MostWills + 1) { // so one is archived
		wills = append(wills, mesh.Will{Seal: n, Next: 9, Commits: 3, Since: 4, ClosedAt: 5, Site: 6, Cause: 7})
	}
	return wills
}

func storeSamples(t *testing.T) (dump []byte) {
	c := &clerk{office: &office{T: t}}
	c.Desk = NewDesk(NewAcceptor(0, 0, &c.disk, rand.New(rand.NewPCG(1, 2))), badge.OfRelay(0, 0, 1), func() {})
	for n := range storedVerbs {
		if _, err := c.hear(newClient(1), storedQuestion(n)); err != nil {
			t.Fatal(err)
		}
	}
	c.KeepWills(storedWills(), nil)
	c.work()
	_ = c.disk.Update(func(tx Tx) {
		x := index{tx: tx}
		x.unmet([]Address{{1, 2}})
		x.setPulled(5)
		for key, value := range tx.Scan("", "") {
			dump = fmt.Appendf(dump, "%x %x\n", key, append([]byte{0}, value...)) // a value may be empty
		}
	})
	return dump
}

func readStored(t *testing.T) []byte {
	dump, err := os.ReadFile(storedByRelease)
	if err != nil {
		t.Fatal(err)
	}
	return dump
}

// So the last release can still read this one's disks, whatever has become of the wire.
func TestADiskHasTheBytesThatTheLastReleaseWrote(t *testing.T) {
	if got := storeSamples(t); !bytes.Equal(got, readStored(t)) {
		t.Errorf("a stored or signed type has changed; wire.Format says how to add a field\n%s", got)
	}
}

func TestTheLastReleasesRunsAndWillsOpenAndVerify(t *testing.T) {
	o := newOffice(t, 2)
	old, empty := o.clerks[0], o.clerks[1]
	_ = old.disk.Update(func(tx Tx) {
		for line := range bytes.Lines(readStored(t)) {
			var key, value []byte
			if _, err := fmt.Sscanf(string(line), "%x %x", &key, &value); err != nil {
				t.Fatal(err)
			}
			tx.Put(string(key), value[1:])
		}
	})
	old.start()
	empty.start()
	o.wait(time.Second)
	for _, c := range o.clerks { // a host checks every warrant, and so does a relay that pulls
		for n, want := range storedStandings {
			q := storedQuestion(n)
			q.Verb = Read
			a, err := c.hear(newClient(0), q)
			r, _ := a.Record()
			if err != nil || a.Standing != want || (!want.Finished() && !reflect.DeepEqual(r.View, q.View)) {
				t.Errorf("at relay %d, run %d is %v, with %+v: %v", c.Relay, n, a.Standing, r.View, err)
			}
		}
	}
	wills := old.ask(Question{Ticket: Ticket{Verb: Read}, Wills: WillRange{MostCommits: 3}}).Wills
	old.KeepWills(nil, func(shown []mesh.Will) { wills = append(wills, shown...) })
	old.work()
	if !reflect.DeepEqual(wills, storedWills()) {
		t.Errorf("its wills are %+v", wills)
	}
}
