package runstore

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/braid-net/braid/internal/proto/panel"
)

// Whatever happens to the path, the relay forgets nothing, and what it calls saved is in the file that its next life would open.
func TestWhatIsSavedIsAtThePathWhateverHappensToThat(t *testing.T) {
	for seed := range uint64(20) {
		random, dir := rand.New(rand.NewPCG(seed, 0)), filepath.Join(t.TempDir(), "state")
		l := begin(t, filepath.Join(dir, "runs.db"))
		first := l.Answer(about(1, panel.End)).Voter.Life
		old := contents(t, l.path)
		for n := 2; n < 10; n++ {
			mishap := random.IntN(4)
			if mishap > 0 {
				must(t, os.RemoveAll(dir))
			}
			switch mishap {
			case 2: // a volume with an older file is mounted
				must(t, errors.Join(os.Mkdir(dir, 0o700), os.WriteFile(l.path, old, 0o600)))
			case 3: // nothing can be made there for a while
				must(t, os.WriteFile(dir, nil, 0o600))
				if !l.Answer(about(n, panel.End)).Unsaved {
					t.Fatalf("seed %d: it claims to have saved run %d, and has no directory", seed, n)
				}
				must(t, os.Remove(dir))
				l.Sync()
			}
			if random.IntN(2) == 0 {
				_, err := l.Inspect()
				must(t, err)
			}
			if answer := l.Answer(about(n, panel.End)); answer.Unsaved || answer.Voter.Life != first {
				t.Fatalf("seed %d: after mishap %d it gives %+v", seed, mishap, answer)
			}
			if mishap == 2 && !bytes.Equal(contents(t, l.path+".replaced"), old) {
				t.Fatalf("seed %d: the other file was not kept", seed)
			}
			next := begin(t, fileWith(t, contents(t, l.path)))
			for run := 1; run <= n; run++ {
				if l.Answer(about(run, panel.Check)).Standing != panel.Ended || next.Answer(about(run, panel.Check)).Standing != panel.Ended {
					t.Fatalf("seed %d: run %d of %d is forgotten after mishap %d", seed, run, n, mishap)
				}
			}
			next.Close()
		}
		l.Close()
	}
}

func TestAnOlderFileThatIsCopiedOverTheOpenOneIsNotAnsweredFrom(t *testing.T) {
	l := begin(t, fileWith(t, frozen(t, Format)))
	before := l.Answer(about(1, panel.End))
	must(t, os.WriteFile(l.path, frozen(t, Format), 0o600))
	if after := l.Answer(about(1, panel.Check)); after.Standing != panel.Unknown || after.Voter.Life == before.Voter.Life {
		t.Errorf("%+v, after %+v", after, before)
	}
}

func TestEveryPageThatIsInUseIsLockedInMemory(t *testing.T) {
	l := begin(t, filepath.Join(t.TempDir(), "locked.db"))
	must(t, l.Update(func(tx panel.Tx) { tx.Put("key", make([]byte, 20<<10)) }))
	found := regexp.MustCompile(`(?s)/locked\.db\n.*?Locked: +(\d+) kB`).FindSubmatch(contents(t, "/proc/self/smaps"))
	tx, err := l.db.Begin(false)
	must(t, err)
	defer tx.Rollback()
	if locked, _ := strconv.ParseInt(string(found[1]), 10, 64); locked<<10 < tx.Size() {
		t.Errorf("%d kB of %d are", locked, tx.Size()>>10)
	}
}

func TestAnInspectionThatHangsHoldsUpNoAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := begin(t, fileWith(t, frozen(t, Format)))
		l.Sync()
		usual := checkWritable
		defer func() { checkWritable = usual }()
		checkWritable = func(string) error {
			time.Sleep(time.Hour)
			return nil
		}
		began := time.Now()
		for range 3 {
			if _, err := l.Inspect(); err == nil || time.Since(began) > panel.SlowDisk || !reflect.DeepEqual(account(l.Acceptor), whole) {
				t.Errorf("it waited for %v, and says %v", time.Since(began), err)
			}
		}
		time.Sleep(time.Hour)
		synctest.Wait()
	})
}
