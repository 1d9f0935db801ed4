package braid_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/braid-net/braid"
	"github.com/braid-net/braid/internal/host/onset"
	"github.com/braid-net/braid/internal/lab/stage"
	"github.com/braid-net/braid/internal/proto/mesh"
)

func startCopy(s *stage.Stage, a *stage.Actor, text, name, to string) chan error {
	outcome, source := make(chan error, 1), os.DirFS(folderOf(s, files{"run/f": text}))
	go func() {
		outcome <- a.Copy(s.Context(), source, name, targets(to, "c"), braid.CopyOptions{Patience: time.Hour})
	}()
	return outcome
}

func TestACopyThatIsStartedInAnOutageDoesNotReplaceALaterOne(t *testing.T) {
	for _, laterTo := range []string{"in/run/f", "inner/f"} {
		stage.Perform(t, 3, 1, func(s *stage.Stage) {
			a, b, in := bootForObjects(s, 0), bootForObjects(s, 1), folderOf(s, files{"run/f": "old"})
			_, err := bootForObjects(s, 2).Offer(braid.Folder{Name: "inner", Path: in + "/run"}, braid.Folder{Name: "in", Path: in})
			s.Succeeds(err)
			s.Split(0)
			earlier := startCopy(s, a, "earlier", "run", "in")
			time.Sleep(5 * time.Second)
			s.Succeeds(<-startCopy(s, b, "later", "run/f", laterTo))
			s.Split()
			s.FailsWith(<-earlier, "later")
			time.Sleep(time.Second)
			holds(s, in, files{"run/f": "later"})
		})
	}
}

func TestACommandThatWaitedForItsAgentDoesNotReplaceALaterCopy(t *testing.T) {
	stage.Perform(t, 3, 1, func(s *stage.Stage) {
		in, command := s.TempDir(), onset.WithCommand(s.Context(), time.Now())
		offering(s, 2, in)
		time.Sleep(time.Second)
		s.Succeeds(<-startCopy(s, bootForObjects(s, 1), "later", "run", "in"))
		s.FailsWith(bootForObjects(s, 0).Copy(command, os.DirFS(folderOf(s, files{"run/f": "earlier"})), "run", targets("in", "c"), braid.CopyOptions{}), "later")
	})
}

func TestARestartOnlyDelaysACopyThoughAProgramWritesItsName(t *testing.T) {
	stage.Perform(t, 2, 1, func(s *stage.Stage) {
		sent, in := files{"f": string(noise(1, 4e6))}, folderOf(s, files{"f": "old"})
		receiver := offering(s, 1, in)
		s.Succeeds(bootForObjects(s, 0).Copy(s.Context(), midway(folderOf(s, sent), in, func() {
			time.AfterFunc(0, receiver.Kill)
			time.AfterFunc(time.Second, func() {
				s.Succeeds(os.WriteFile(in+"/f", []byte("local"), 0o600))
				offering(s, 1, in)
			})
		}), "f", targets("in", "b"), braid.CopyOptions{}))
		holds(s, in, sent)
	})
}

// Two sites start copies of one file, alone or in its folder, amid outages and the receiver's restarts and reboots.
// The senders' wall clocks are wrong, or the receiver's, or neither. The file must be that of the last to start, of those that succeed.
func TestDrawnCopiesKeepTheOrderOfTheirStarts(t *testing.T) {
	for seed := *firstCopySeed; seed < *firstCopySeed+*copySeeds; seed++ {
		t.Run(fmt.Sprint("copy-first=", seed), func(t *testing.T) {
			stage.Perform(t, 3, 1, func(s *stage.Stage) { drawRivals(s, rand.New(rand.NewPCG(seed, 5))) })
		})
	}
}

func drawRivals(s *stage.Stage, r *rand.Rand) {
	const neither, ofSenders, ofReceiver = 0, 1, 2
	wrongClocks, in := r.IntN(3), folderOf(s, files{"run/f": "old"})
	wrong := func(whose int) time.Duration {
		if whose != wrongClocks {
			return 0
		}
		return time.Duration(r.IntN(200)-100) * time.Hour
	}
	senders := []*stage.Actor{bootForObjects(s, 0), bootForObjects(s, 1)}
	for _, a := range senders {
		setClock(a, "boot", time.Unix(r.Int64N(1e8), 0), wrong(ofSenders))
	}
	var receiver *stage.Actor
	boots, booted := 0, time.Now().Add(-time.Hour)
	start := func() {
		receiver = bootForObjects(s, 2)
		setClock(receiver, fmt.Sprint(boots), booted, wrong(ofReceiver))
		_, err := receiver.Offer(braid.Folder{Name: "in", Path: in})
		s.Succeeds(err)
	}
	start()
	var outcomes []chan error
	send := func() {
		name := []string{"run", "run/f"}[r.IntN(2)]
		outcomes = append(outcomes, startCopy(s, senders[r.IntN(2)], fmt.Sprint(len(outcomes)), name, "in/"+name))
	}
	var sent []time.Time
	for range 12 {
		switch event := r.IntN(8); {
		case event < 4 || sent == nil:
			send()
			sent = append(sent, time.Now())
		case event < 6:
			s.Split(mesh.Site(r.IntN(2)))
		case event == 6:
			s.Split()
		case receiver == nil:
			start()
		default:
			receiver.Kill()
			receiver = nil
			if r.IntN(2) == 0 {
				boots, booted = boots+1, time.Now()
			}
		}
		time.Sleep(time.Millisecond << r.IntN(14))
	}
	s.Split()
	if receiver == nil {
		start()
	}
	want := "old"
	for n, outcome := range outcomes {
		isClearlyLast := n == len(sent)-1 && (n == 0 || sent[n].Sub(sent[n-1]) > time.Second) && (boots == 0 || wrongClocks == neither)
		switch err := <-outcome; {
		case err == nil:
			want = fmt.Sprint(n)
		case strings.Contains(err.Error(), "another copy is writing"):
		case isClearlyLast || !strings.Contains(err.Error(), "later"):
			s.Errorf("copy %d of %d: %v", n, len(sent), err)
		}
	}
	if got, _ := os.ReadFile(in + "/run/f"); string(got) != want {
		s.Errorf("the file is copy %s, though %s succeeded", got, want)
	}
	if boots > 0 && wrongClocks != neither { // nothing then orders a copy that starts within a round trip of its receiver
		time.Sleep(time.Second)
	}
	for range 3 { // those that follow each other at once are never refused
		send()
		s.Succeeds(<-outcomes[len(outcomes)-1])
	}
}
