package steplog

import (
	"bytes"
	"encoding/json"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

type line struct {
	N       int    `json:"n"`
	Dropped int    `json:"dropped,omitempty"`
	Padding string `json:"padding,omitempty"`
}

func mustOpen(t *testing.T, path string, most int64) *Log {
	t.Helper()
	l, err := Open(path, most, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	return l
}

func add(l *Log, from, to int) {
	for n := from; n < to; n++ {
		l.Add(func() any { return line{N: n, Padding: strings.Repeat("x", n%100)} })
	}
}

// read returns the lines of both files in order, how many they say are missing, and their size.
func read(t *testing.T, path string) (numbers []int, dropped, size int) {
	t.Helper()
	older, _ := os.ReadFile(path + ".1")
	newer, _ := os.ReadFile(path)
	for text := range bytes.Lines(append(older, newer...)) {
		var l line
		if err := json.Unmarshal(text, &l); err != nil {
			t.Fatalf("%q: %v", text, err)
		}
		dropped += l.Dropped
		if l.Dropped == 0 {
			numbers = append(numbers, l.N)
		}
	}
	return numbers, dropped, len(older) + len(newer)
}

func TestTheLatestLinesAreKeptWithinTheBoundAcrossRestarts(t *testing.T) {
	path := filepath.Join(t.TempDir(), "steps.jsonl")
	for run := range 20 {
		l := mustOpen(t, path, LeastBytes)
		add(l, run*700, (run+1)*700)
		l.Close()
		numbers, dropped, size := read(t, path)
		if size > LeastBytes || size < LeastBytes*2/5 || dropped > 0 {
			t.Fatalf("%d bytes, with %d lines dropped", size, dropped)
		}
		for i, n := range numbers {
			if want := (run+1)*700 - len(numbers) + i; n != want {
				t.Fatalf("line %d is in the place of %d", n, want)
			}
		}
	}
}

func TestAWriterThatIsStuckKeepsNobodyWaitingAndOwnsUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := filepath.Join(t.TempDir(), "steps.jsonl")
		l, stuck := mustOpen(t, path, 1<<30), make(chan struct{})
		l.Add(func() any { <-stuck; return line{} })
		synctest.Wait()
		began := time.Now()
		add(l, 1, 1+queued+50)
		if time.Since(began) > 0 || l.Dropped() != 50 {
			t.Errorf("it took %v, and dropped %d", time.Since(began), l.Dropped())
		}
		l.Close()
		close(stuck)
		<-l.done
		if numbers, dropped, _ := read(t, path); len(numbers) != 1+queued || dropped != 50 {
			t.Errorf("the file has %d lines, and says that %d are missing", len(numbers), dropped)
		}
	})
}

func TestLinesThatTheDiskRefusesAreCountedAndTheLogGoesOn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := t.TempDir()
		path := filepath.Join(dir, "steps.jsonl")
		l := mustOpen(t, path, 1<<30)
		if err := os.RemoveAll(dir); err != nil {
			t.Fatal(err)
		}
		for n := range 7 {
			add(l, n, n+1)
			time.Sleep(time.Second)
		}
		if err := os.Mkdir(dir, 0o755); err != nil {
			t.Fatal(err)
		}
		add(l, 7, 10)
		l.Close()
		if numbers, dropped, _ := read(t, path); len(numbers) != 3 || dropped != 7 || l.Dropped() != 7 {
			t.Errorf("the file has %v, and says that %d of %d are missing", numbers, dropped, l.Dropped())
		}
	})
}

func TestALogWhoseDiskIsAwayStartsAndCatchesUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := filepath.Join(t.TempDir(), "disk", "steps.jsonl")
		l := mustOpen(t, path, 1<<30)
		add(l, 0, 2)
		time.Sleep(time.Second)
		if err := os.Mkdir(filepath.Dir(path), 0o755); err != nil {
			t.Fatal(err)
		}
		add(l, 2, 5)
		l.Close()
		if numbers, dropped, _ := read(t, path); len(numbers) != 3 || dropped != 2 {
			t.Errorf("the file has %v, and says that %d are missing", numbers, dropped)
		}
	})
}

func TestALogThatCouldNotWorkIsRefusedAtOnce(t *testing.T) {
	dir := t.TempDir()
	for path, most := range map[string]int64{dir: 1 << 20, filepath.Join(dir, "small"): 100} {
		if _, err := Open(path, most, slog.Default()); err == nil {
			t.Errorf("%s of %d bytes was opened", path, most)
		}
	}
}
