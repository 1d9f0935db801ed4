package runstore

import (
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/zeebo/xxh3"
	"go.etcd.io/bbolt"
	"golang.org/x/sys/unix"

	"github.com/braid-net/braid/internal/lab/badge"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/panel"
)

// life is one of a relay's, on a file.
type life struct {
	*panel.Acceptor
	*Store
}

func begin(t testing.TB, path string) life {
	s := New(path)
	t.Cleanup(s.Close)
	return life{panel.NewAcceptor(0, 0, s, rand.New(rand.NewPCG(rand.Uint64(), 0))), s}
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func contents(t testing.TB, path string) []byte {
	t.Helper()
	data, err := os.ReadFile(path)
	must(t, err)
	return data
}

func fileWith(t testing.TB, data []byte) string {
	path := filepath.Join(t.TempDir(), "runs.db")
	must(t, os.WriteFile(path, data, 0o644))
	return path
}

var delegate = panel.Process{Host: mesh.Host{ID: 1}, ID: 7}

func about(n int, verb panel.Verb) panel.Question {
	v := panel.View{Number: 3, Firsts: []mesh.Host{delegate.Host}, Seats: []panel.Seat{{Delegate: delegate, Roster: 8}},
		Panels: []panel.Panel{{Move: 2, Voters: []panel.Voter{{Site: 1, Relay: 2, Copy: 3, Life: 4}}}}, State: bytes.Repeat([]byte{byte(n)}, n*n)}
	next := v
	next.Number++
	return panel.Question{Ticket: panel.Ticket{Name: 5, Run: panel.RunID{byte(n)}, Verb: verb}, Elastic: n%2 == 0, View: v,
		Ballot: panel.Ballot{Round: 6, Proposer: 9}, Successor: next}
}

const sampleRuns = 60

// fill gives an acceptor runs in every standing.
func fill(a *panel.Acceptor) {
	for n := 1; n <= sampleRuns; n++ {
		a.Answer(about(n, panel.Accept))
		a.Answer(about(n, []panel.Verb{panel.Check, panel.Check, panel.Fence, panel.Close, panel.End}[n%5]))
	}
}

// account is all that an acceptor says of those, by every index.
func account(a *panel.Acceptor) (answers []panel.Answer) {
	a.HostEnded(delegate)
	for n := 1; n <= sampleRuns; n++ {
		answers = append(answers, a.Answer(about(n, panel.Read)))
	}
	answers = append(answers, a.Answer(about(0, panel.Look)))
	for i := range answers {
		answers[i].Voter, answers[i].Unfit, answers[i].Unsaved = panel.Voter{Copy: min(answers[i].Voter.Copy, 1)}, false, false
	}
	return answers
}

var empty, whole = func() (empty, whole []panel.Answer) {
	inMemory := func() *panel.Acceptor { return panel.NewAcceptor(0, 0, new(panel.Memory), rand.New(rand.NewPCG(1, 2))) }
	a := inMemory()
	fill(a)
	return account(inMemory()), account(a)
}()

var sampleWill = mesh.Will{Seal: 1, Next: 9, Commits: 3, Since: 4, ClosedAt: 5, Site: 6, Cause: 7, Kept: 8}

func wills(a *panel.Acceptor, more ...mesh.Will) (all []mesh.Will) {
	desk := panel.NewDesk(a, badge.OfRelay(0, 0, 0), func() {})
	desk.KeepWills(more, func(saved []mesh.Will) { all = saved })
	batch := desk.Take(time.Now())
	batch.Run()
	desk.Finish(time.Now(), batch)
	return all
}

func frozenFile(format int) string { return fmt.Sprintf("testdata/format-%d.db.gz", format) }

func frozen(t testing.TB, format int) []byte { return unpack(t, frozenFile(format)) }

func unpack(t testing.TB, path string) []byte {
	unpacked, err := gzip.NewReader(bytes.NewReader(contents(t, path)))
	must(t, err)
	data, err := io.ReadAll(unpacked)
	must(t, err)
	return data
}

// A file is frozen once, with BRAID_FREEZE_STORE=N in the environment, and never changes after that format's release.
func TestEveryFrozenFormatStillOpens(t *testing.T) {
	if os.Getenv("BRAID_FREEZE_STORE") == fmt.Sprint(Format) {
		l := begin(t, filepath.Join(t.TempDir(), "runs.db"))
		wills(l.Acceptor, sampleWill)
		fill(l.Acceptor)
		var packed bytes.Buffer
		packer := gzip.NewWriter(&packed)
		_, err := packer.Write(contents(t, l.path))
		must(t, errors.Join(err, packer.Close(), os.WriteFile(frozenFile(Format), packed.Bytes(), 0o644)))
	}
	for format := 1; format <= Format; format++ {
		a := begin(t, fileWith(t, frozen(t, format))).Acceptor
		if !reflect.DeepEqual(account(a), whole) || !reflect.DeepEqual(wills(a), []mesh.Will{sampleWill}) {
			t.Errorf("a file of format %d no longer says what it did", format)
		}
	}
}

// A relay of protocol 2 was killed under two running jobs on two sites, each of which had moved its panel once.
func TestAFileOfProtocol2HasItsRunningJobs(t *testing.T) {
	path := fileWith(t, unpack(t, "testdata/running-protocol-2.db.gz"))
	for _, name := range []string{"fixed", "elastic"} {
		l := begin(t, path)
		found := l.Answer(panel.Question{Ticket: panel.Ticket{Name: xxh3.HashString(name), Verb: panel.Look}, View: panel.View{Firsts: []mesh.Host{{}}}})
		if len(found.Records) != 1 || found.Unfit || !found.Pulled.Has(1) {
			t.Fatalf("of the %s job it says %+v", name, found)
		}
		r := found.Records[0]
		if r.Standing != panel.Open || r.Elastic != (name == "elastic") || len(r.View.Seats) != 2 || r.View.Stamp() != (panel.Stamp{View: 1, Newest: 1, Oldest: 1}) {
			t.Fatalf("the %s job's record is %+v", name, r)
		}
		l.Answer(panel.Question{Ticket: panel.Ticket{Run: r.Run, Verb: panel.Fence}})
		l.Close()
		l = begin(t, path)
		r.Standing = panel.Fenced
		again := l.Answer(panel.Question{Ticket: panel.Ticket{Run: r.Run, Verb: panel.Read}})
		if !reflect.DeepEqual(again.Records, []panel.Record{r}) || again.Voter.Copy != r.View.Panels[0].Voters[0].Copy {
			t.Errorf("written anew, it is %+v", again)
		}
		l.Close()
	}
}

func TestANewFileIsWholeOrAbsent(t *testing.T) {
	path := filepath.Join(t.TempDir(), "not", "yet", "runs.db")
	begin(t, path).Sync()
	must(t, os.Rename(path, path+".new"))
	must(t, os.Truncate(path+".new", 5000)) // as a power cut might leave it
	l := begin(t, path)
	fill(l.Acceptor)
	l.Close()
	names, _ := os.ReadDir(filepath.Dir(path))
	if len(names) != 1 || !reflect.DeepEqual(account(begin(t, path).Acceptor), whole) {
		t.Errorf("it left %v, or lost something", names)
	}
}

func TestANewerFormatIsRefusedAndLeftAlone(t *testing.T) {
	path := fileWith(t, frozen(t, Format))
	db, err := bbolt.Open(path, 0, nil)
	must(t, err)
	must(t, db.Update(func(tx *bbolt.Tx) error {
		return errors.Join(putNumber(tx, formatKey, Format+1), tx.DeleteBucket(runsBucket))
	}))
	must(t, db.Close())
	before := contents(t, path)

	l := begin(t, path)
	answer := l.Answer(about(1, panel.Store))
	l.Sync()
	setAside, err := l.Inspect()
	if !answer.Unsaved || setAside || !strings.Contains(fmt.Sprint(err), "a newer release wrote") || !bytes.Equal(contents(t, path), before) {
		t.Errorf("%+v; set aside: %v; %v", answer, setAside, err)
	}
}

// survives fails unless a file gives all that it had, or else is set aside for one that works. bbolt may also go back by one transaction, as an old disk does.
func survives(t *testing.T, data []byte) (setAside bool) {
	l := begin(t, fileWith(t, data))
	defer l.Close()
	l.Sync()
	setAside, err := l.Inspect()
	want := whole
	if setAside {
		want = empty
		if !bytes.Equal(contents(t, l.path+DamagedSuffix), data) {
			t.Error("the damaged file was not kept")
		}
	} else {
		l.Answer(about(sampleRuns, panel.Accept))
	}
	if err != nil || !reflect.DeepEqual(account(l.Acceptor), want) || l.Answer(about(99, panel.Store)).Unsaved {
		t.Errorf("it gives only part of what it had, or cannot be written; set aside: %v; %v", setAside, err)
	}
	return setAside
}

func TestNoDamageGoesUnseenOrEndsTheProcess(t *testing.T) {
	const pageSize = 4096
	sound, random, found := frozen(t, Format), rand.New(rand.NewPCG(1, 2)), 0
	page := func(data []byte) []byte { return data[random.IntN(len(data)/pageSize)*pageSize:][:pageSize] }
	damages := 600
	if testing.Short() {
		damages = 60
	}
	for i := range damages {
		data := bytes.Clone(sound)
		switch i % 6 {
		case 0:
			data = data[:random.IntN(len(data))>>random.IntN(20)]
		case 1:
			clear(page(data))
		case 2:
			copy(page(data)[8:], page(data)[8:]) // under its own id
		case 3:
			page(data)[random.IntN(pageSize)] ^= 1 << random.IntN(8)
		default:
			page(data)[random.IntN(64)] ^= 1 << random.IntN(8)
		}
		if survives(t, data) {
			found++
		}
		if t.Failed() {
			t.Fatalf("with damage %d", i)
		}
	}
	if found < damages/6 {
		t.Errorf("only %d of the damages mattered", found)
	}
}

func TestAPageThatLeadsToItselfIsDamage(t *testing.T) {
	data := frozen(t, Format)
	db, err := bbolt.Open(fileWith(t, data), 0, nil)
	must(t, err)
	defer db.Close()
	must(t, db.View(func(tx *bbolt.Tx) error {
		root := int(tx.Bucket(runsBucket).Root())
		native.PutUint64(data[root*db.Info().PageSize+headerSize+8:], uint64(root))
		return nil
	}))
	if !survives(t, data) {
		t.Error("it was not set aside")
	}
}

func FuzzDamage(f *testing.F) {
	sound := frozen(f, Format)
	f.Add(uint8(3), uint16(8), []byte{0x10, 0, 0xff, 0xff, 0, 0, 0, 0, 0, 0, 0, 0, 4})
	f.Fuzz(func(t *testing.T, page uint8, offset uint16, damage []byte) {
		data := bytes.Clone(sound)
		copy(data[(int(page)<<12+int(offset))%len(data):], damage)
		survives(t, data)
	})
}

func TestAFileThatIsCutShortWhileOpenBeginsANewLife(t *testing.T) {
	l := begin(t, fileWith(t, frozen(t, Format)))
	before := l.Answer(about(1, panel.Store)).Voter
	must(t, os.Truncate(l.path, 0))
	after := l.Answer(about(1, panel.Store))
	if setAside, err := l.Inspect(); !setAside || err != nil || after.Unsaved || after.Voter.Life == before.Life || after.Voter.Copy == before.Copy {
		t.Errorf("%+v after %+v; set aside: %v; %v", after, before, setAside, err)
	}
}

func TestAFullDiskIsStillReadAndCatchesUpOnceItHasRoom(t *testing.T) {
	if only := "-test.run=^" + t.Name() + "$"; len(os.Args) != 2 || os.Args[1] != only { // the limit would also stop go test's own files
		if output, err := exec.Command(os.Args[0], only).CombinedOutput(); err != nil {
			t.Errorf("%v\n%s", err, output)
		}
		return
	}
	l := begin(t, fileWith(t, frozen(t, Format)))
	var usual unix.Rlimit
	must(t, unix.Prlimit(0, unix.RLIMIT_FSIZE, nil, &usual))
	must(t, unix.Setrlimit(unix.RLIMIT_FSIZE, &unix.Rlimit{Max: usual.Max}))
	got, answer := account(l.Acceptor), l.Answer(about(99, panel.End))
	must(t, unix.Setrlimit(unix.RLIMIT_FSIZE, &usual))
	checkMends(t, l, got, answer)
}

func TestAReadOnlyFileIsStillRead(t *testing.T) {
	const nobody = 65534
	l := begin(t, fileWith(t, frozen(t, Format)))
	must(t, errors.Join(os.Chmod(l.path, 0o444), os.Chmod(filepath.Dir(l.path), 0o755), os.Chmod(filepath.Dir(filepath.Dir(l.path)), 0o755)))
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	was, _, _ := syscall.RawSyscall(unix.SYS_SETFSUID, nobody, 0, 0) // root may write anything; for others this does nothing
	got, answer := account(l.Acceptor), l.Answer(about(99, panel.End))
	_, _, _ = syscall.RawSyscall(unix.SYS_SETFSUID, was, 0, 0)
	must(t, os.Chmod(l.path, 0o644))
	checkMends(t, l, got, answer)
}

func checkMends(t *testing.T, l life, got []panel.Answer, ending panel.Answer) {
	t.Helper()
	if !reflect.DeepEqual(got, whole) || !ending.Unsaved {
		t.Errorf("it forgot something, or claimed to have saved %+v", ending)
	}
	l.Sync()
	if now := l.Answer(about(99, panel.Check)); now.Unsaved || now.Voter.Life != ending.Voter.Life {
		t.Errorf("once mended it gave %+v", now)
	}
	l.Close()
	if got := begin(t, l.path).Answer(about(99, panel.Check)); got.Standing != panel.Ended {
		t.Errorf("the next life has %+v", got)
	}
}

func TestASecondProcessHasAnEmptyStoreUntilTheFirstLetsGo(t *testing.T) {
	first := begin(t, fileWith(t, frozen(t, Format)))
	first.Sync()
	second := begin(t, first.path)
	before := second.Answer(about(4, panel.Store))
	first.Close()
	second.Sync()
	if after := second.Answer(about(4, panel.Check)); !before.Unsaved || after.Unsaved || after.Standing != panel.Ended || after.Voter.Life == before.Voter.Life {
		t.Errorf("%+v, and then %+v", before, after)
	}
}

func TestADiskThatHangsIsStillReadAndOneThatIsOnlySlowCountsAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := begin(t, fileWith(t, frozen(t, Format)))
		delays := make(chan time.Duration, 4)
		for _, delay := range []time.Duration{time.Hour, 3 * panel.SlowDisk} {
			delays <- delay
		}
		close(delays)
		usual := commit
		defer func() { commit = usual }()
		commit = func(tx *bbolt.Tx, sum uint64) error {
			time.Sleep(<-delays)
			return usual(tx, sum)
		}
		began := time.Now()
		got, answer := account(l.Acceptor), l.Answer(about(99, panel.End))
		l.Sync()
		if _, err := l.Inspect(); time.Since(began) > panel.SlowDisk || err == nil {
			t.Errorf("it waited for %v, and says %v", time.Since(began), err)
		}
		time.Sleep(time.Hour)
		checkMends(t, l, got, answer)
	})
}

// A sound file that was taken for damaged would cost a relay all that it knows.
func TestASoundFileAlwaysOpensAndHasWhatItsTwinInMemoryHas(t *testing.T) {
	random, path, twin := rand.New(rand.NewPCG(1, 2)), filepath.Join(t.TempDir(), "runs.db"), new(panel.Memory)
	all := func(s panel.Storage) (entries map[string][]byte) {
		must(t, s.Update(func(tx panel.Tx) { entries = maps.Collect(tx.Scan("", "")) }))
		return entries
	}
	for range 150 {
		s := New(path)
		s.OnDamage = func(err error) { t.Fatal(err) }
		if !maps.EqualFunc(all(s), all(twin), bytes.Equal) {
			t.Fatal("they differ")
		}
		from, count, stride, size, deletes := random.IntN(2000), random.IntN(2000)>>random.IntN(8), 1+random.IntN(2), random.IntN(9000)>>random.IntN(14), random.IntN(2) == 0
		change := func(tx panel.Tx) {
			for n := from; n < from+count; n += stride {
				key := fmt.Sprintf("%0100d", n%2000) // long, for a deep tree
				if deletes {
					tx.Delete(key)
				} else {
					tx.Put(key, make([]byte, size))
				}
			}
		}
		must(t, errors.Join(s.Update(change), twin.Update(change)))
		s.Close()
	}
}
