package panel

import (
	"errors"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/braid-net/braid/internal/lab/known"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

const name = 77

var (
	errFull = errors.New("no space left")
	here    = Process{mesh.Host{Site: 0, ID: 3}, 11}
	there   = Process{mesh.Host{Site: 1, ID: 3}, 12}
	lives   uint64
)

func start(disk Storage) *Acceptor { return startAt(Address{}, disk) }

func startAt(at Address, disk Storage) *Acceptor {
	lives++
	return NewAcceptor(at.Site, at.Relay, disk, rand.New(rand.NewPCG(1, lives)))
}

func run(n int) RunID { return RunID{byte(n >> 16), byte(n >> 8), byte(n)} }

// view has the panels of those moves.
func view(number uint64, moves ...uint64) View {
	v := View{Number: number, Firsts: []mesh.Host{here.Host, there.Host}, Seats: []Seat{{here, 5}, {there, 6}}, State: []byte{byte(number)}}
	for _, move := range moves {
		v.Panels = append(v.Panels, Panel{move, []Voter{{0, 1, 2, 3}}})
	}
	return v
}

func ask(verb Verb, n int, v View) Question {
	return Question{Ticket: Ticket{Name: name, Run: run(n), Verb: verb}, View: v}
}

func ballot(verb Verb, round uint64, v View) Question {
	q := ask(verb, 1, v)
	q.Ballot, q.Successor = Ballot{round, 9}, view(v.Number+1, round)
	return q
}

func read(a *Acceptor, n int) Record {
	answer := a.Answer(ask(Read, n, View{}))
	r, _ := answer.Record()
	return r
}

func TestTheRulesOfOneRun(t *testing.T) {
	// Each row runs in a new life, so all that it shows was on the disk.
	disk := new(Memory)
	var first Voter
	for i, c := range []struct {
		why                string
		q                  Question
		refusal            Refusal
		standing           Standing
		stamp              Stamp
		promised, accepted uint64
	}{
		{"a claim", ask(Claim, 1, view(0)), Granted, Claimed, Stamp{}, 0, 0},
		{"a promise stores its view", ballot(Prepare, 5, view(1, 0)), Granted, Open, Stamp{1, 0, 0}, 5, 0},
		{"a late claim", ask(Claim, 1, view(0)), Granted, Open, Stamp{1, 0, 0}, 5, 0},
		{"a lower ballot", ballot(Prepare, 4, view(1, 0)), Superseded, Open, Stamp{1, 0, 0}, 5, 0},
		{"its value", ballot(Accept, 4, view(1, 0)), Superseded, Open, Stamp{1, 0, 0}, 5, 0},
		{"the promised value", ballot(Accept, 5, view(1, 0)), Granted, Open, Stamp{1, 0, 0}, 5, 5},
		{"a move keeps the decree", ask(Store, 1, view(1, 0, 1)), Granted, Open, Stamp{1, 1, 0}, 5, 5},
		{"so does its end", ask(Store, 1, view(1, 1)), Granted, Open, Stamp{1, 1, 1}, 5, 5},
		{"a late move", ask(Store, 1, view(1, 0, 1)), Superseded, Open, Stamp{1, 1, 1}, 5, 5},
		{"a ballot of an older panel", ballot(Prepare, 6, view(1, 0)), Granted, Open, Stamp{1, 1, 1}, 6, 5},
		{"a later view has a new decree", ballot(Accept, 1, view(2, 0)), Granted, Open, Stamp{2, 0, 0}, 1, 1},
		{"a ballot of an older view", ballot(Accept, 9, view(1, 1)), Superseded, Open, Stamp{2, 0, 0}, 1, 1},
		{"a store of no view", ask(Store, 1, view(0)), Invalid, Open, Stamp{2, 0, 0}, 1, 1},
		{"a fence keeps what was accepted", ask(Fence, 1, view(7, 0)), Granted, Fenced, Stamp{2, 0, 0}, 1, 1},
		{"no store after it", ask(Store, 1, view(3, 0)), Over, Fenced, Stamp{2, 0, 0}, 1, 1},
		{"no promise", ballot(Prepare, 8, view(2, 0)), Over, Fenced, Stamp{2, 0, 0}, 1, 1},
		{"no acceptance", ballot(Accept, 8, view(2, 0)), Over, Fenced, Stamp{2, 0, 0}, 1, 1},
		{"an end", ask(End, 1, View{}), Granted, Ended, Stamp{}, 0, 0},
		{"a late close", ask(Close, 1, View{}), Granted, Ended, Stamp{}, 0, 0},
		{"nothing revives it", ask(Store, 1, view(9, 0)), Over, Ended, Stamp{}, 0, 0},
	} {
		a := start(disk)
		got, syncs := a.Answer(c.q), disk.Syncs
		if again := a.Answer(c.q); again.Refusal != got.Refusal || disk.Syncs != syncs {
			t.Errorf("%s: repeated, it gave %v with %d syncs", c.why, again.Refusal, disk.Syncs-syncs)
		}
		r := read(start(disk), 1)
		if got.Refusal != c.refusal || got.Standing != c.standing || got.Stamp != c.stamp || r.Promised.Round != c.promised || r.Accepted.Round != c.accepted ||
			r.Successor.Stamp().Newest != c.accepted {
			t.Fatalf("%s: %+v, and then %+v", c.why, got, r)
		}
		if i == 0 {
			first = got.Voter
		} else if got.Voter.Life == first.Life || (got.Voter.Copy == first.Copy) == c.standing.Finished() {
			t.Errorf("%s: %+v after %+v", c.why, got.Voter, first)
		}
	}
}

func TestARunThatIsFencedBeforeItArrivesNeverOpens(t *testing.T) {
	a := start(new(Memory))
	a.Answer(ask(Fence, 1, view(1, 0)))
	if got := a.Answer(ask(Store, 1, view(1, 0))); got.Refusal != Over {
		t.Errorf("%+v", got)
	}
}

func TestAClaimFindsEveryRelatedRunThatIsUnfinished(t *testing.T) {
	a := start(new(Memory))
	var want []RunID
	for n := 1; n <= 300; n++ {
		q := ask(Store, n, view(1, 0))
		q.View.State = make([]byte, n*n%9000)
		switch n % 5 {
		case 0:
			q.Name++
		case 1:
			q.View.Firsts = []mesh.Host{{Site: 0, ID: 4}}
		case 2:
			a.Answer(ask(Close, n, View{}))
		default:
			want = append(want, q.Run)
		}
		a.Answer(q)
	}
	var got []RunID
	for q, more := ask(Claim, 999, view(0)), true; more; q.After = got[len(got)-1] {
		answer, err := wire.Unseal[Answer](wire.Sealed(wire.Header{}, a.Answer(q)))
		if err != nil {
			t.Fatal(err)
		}
		for _, r := range answer.Records {
			got = append(got, r.Run)
		}
		more = answer.More
	}
	if !slices.Equal(got, want) {
		t.Errorf("it found %d of %d", len(got), len(want))
	}
}

func TestADelegatesEndIsKeptWhicheverComesFirst(t *testing.T) {
	disk := new(Memory)
	a := start(disk)
	a.Answer(ask(Store, 1, view(1, 0)))
	a.HostEnded(Process{here.Host, here.ID + 1})
	if gone := read(a, 1).Gone; len(gone) > 0 {
		t.Errorf("another process's end gave %v", gone)
	}
	a.HostEnded(here)
	a.Answer(ask(Store, 2, view(1, 0)))
	for _, n := range []int{1, 2} {
		if gone := read(start(disk), n).Gone; !slices.Equal(gone, []Process{here}) {
			t.Errorf("run %d has %v", n, gone)
		}
	}
}

func TestAFullStoreRefusesOnlyNewClaims(t *testing.T) {
	a := start(new(Memory))
	a.Answer(ask(Claim, 1, view(0)))
	a.Limit = 1
	if got := a.Answer(ask(Claim, 2, view(0))); got.Refusal != Full || got.Standing != Unknown {
		t.Errorf("a claim gave %+v", got)
	}
	for _, q := range []Question{ask(Claim, 1, view(0)), ballot(Accept, 1, view(1, 0)), ask(Store, 3, view(4, 0)), ask(Fence, 4, view(1, 0))} {
		if got := a.Answer(q); got.Refusal != Granted {
			t.Errorf("%+v", got)
		}
	}
}

func TestTheLargestRecordStillFitsAnAnswer(t *testing.T) {
	a, q, granted := start(new(Memory)), ask(Store, 1, view(1, 0)), 0
	for size := MaxRecord - 200; size < MaxRecord; size++ {
		q.View.Number, q.View.State = q.View.Number+1, make([]byte, size)
		if a.Answer(q).Refusal == Granted {
			granted = size
		}
	}
	answer := a.Answer(ask(Read, 1, View{}))
	if granted == MaxRecord-1 || len(answer.Records[0].View.State) != granted || wire.Sealed(wire.Header{Route: make([]mesh.Site, mesh.MaxSites)}, answer) == nil {
		t.Errorf("it took a state of %d bytes", granted)
	}
}

func TestAFailedDiskForgetsNothingAndItsVotesNameNoCopy(t *testing.T) {
	disk := new(Memory)
	a := start(disk)
	listed := a.Answer(ask(Store, 1, view(1, 0))).Voter
	a.Answer(ask(Fence, 2, view(1, 0)))
	disk.Fault = errFull

	if got := a.Answer(ballot(Accept, 3, view(1, 0))); got.Refusal != Granted || !got.Unsaved || got.Voter.Copy != 0 {
		t.Errorf("a vote gave %+v", got)
	}
	if got := a.Answer(ask(Check, 1, View{})); got.Standing != Open || got.Voter != listed {
		t.Errorf("a check gave %+v", got)
	}
	if got := a.Answer(ask(Store, 2, view(2, 0))); got.Refusal != Over {
		t.Errorf("a fenced run gave %+v", got)
	}
	a.Answer(ask(End, 2, View{}))
	a.Answer(ask(Claim, 3, view(0)))
	if got := a.Answer(ask(Claim, 4, view(0))); got.Refusal != Granted || len(got.Records) != 2 || got.Records[1].Run != run(3) {
		t.Errorf("a claim gave %+v", got)
	}

	disk.Fault = nil
	a.Sync()
	if got := a.Answer(ballot(Accept, 3, view(1, 0))); got.Unsaved || got.Voter != listed {
		t.Errorf("once mended, a vote gave %+v", got)
	}
	a = start(disk)
	if read(a, 1).Accepted.Round != 3 || read(a, 4).Standing != Claimed || a.Answer(ask(Check, 2, View{})).Standing != Ended {
		t.Error("something was not saved")
	}
}

// The twin's disk never fails.
func TestADiskThatComesAndGoesEndsAsItsTwinDoes(t *testing.T) {
	for seed := range uint64(200) {
		var disks [2]Memory
		random, twins := rand.New(rand.NewPCG(seed, 0)), [2]*Acceptor{start(&disks[0]), start(&disks[1])}
		for range 100 {
			if random.IntN(8) == 0 {
				disks[0].Fault = []error{nil, errFull}[random.IntN(2)]
				twins[0].Sync()
			}
			q := ballot(Verb(1+random.IntN(int(End))), 1+random.Uint64N(3), view(random.Uint64N(3), random.Uint64N(2)))
			q.Run, q.After = run(1+random.IntN(12)), run(random.IntN(4))
			got, want := twins[0].Answer(q), twins[1].Answer(q)
			got.Voter, got.Unfit, got.Unsaved = want.Voter, false, false
			if !reflect.DeepEqual(got, want) {
				t.Fatalf("seed %d: %+v gave\n%+v, not\n%+v", seed, q, got, want)
			}
		}
		disks[0].Fault = nil
		twins[0].Sync()
		if got, want := keysOf(disks[0].entries, "", ""), keysOf(disks[1].entries, "", ""); !slices.Equal(got, want) {
			t.Fatalf("seed %d: it has %q, not %q", seed, got, want)
		}
	}
}

func TestAFinishedRunLeavesOnlyItsID(t *testing.T) {
	disk := new(Memory)
	a := start(disk)
	a.Answer(ballot(Accept, 1, view(1, 0)))
	a.Answer(ask(Close, 1, View{}))
	if key := keyRun + run(1).key(); !slices.Equal(keysOf(disk.entries, "", ""), []string{keyPulled, key}) || len(disk.entries[key]) != 1 {
		t.Errorf("it left %q", disk.entries)
	}
}

func TestRunsThatHaveClosedNeverFillTheStore(t *testing.T) {
	known.Issue(t, "relays-never-drop-a-run", "its store of runs is full")
	a := NewAcceptor(0, 0, new(Memory), rand.New(rand.NewPCG(1, 2)))
	a.Limit = 1000
	for n := 1; n < 200; n++ {
		if refusal := a.Answer(ask(Claim, n, View{})).Refusal; refusal != Granted {
			t.Fatalf("run %d: %v", n, refusal)
		}
		a.Answer(ask(Close, n, View{}))
	}
}
