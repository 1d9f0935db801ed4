package onset

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"testing"
	"time"
)

// A copy starts an hour before or after its rival, and is first answered after the receiver's machine has rebooted.
func TestAcrossARebootNoOneWrongClockReversesTheOrder(t *testing.T) {
	const day = 24 * time.Hour
	for _, c := range []struct {
		after, senderOff, receiverOff time.Duration
		want                          error
	}{{time.Hour, 0, 0, nil}, {time.Hour, -time.Minute, time.Minute, nil}, {time.Hour, -day, 0, ErrUnordered},
		{-time.Hour, 0, 0, ErrUnordered}, {-time.Hour, day, 0, ErrUnordered}, {-time.Hour, 0, day, ErrUnordered}, {3 * time.Hour, -day, -day, nil}} {
		var now time.Duration
		clock := func(host, boot string, off time.Duration) Clock {
			return Clock{host, host + boot, func() time.Duration { return now }, func() time.Time { return time.Unix(1e9, 0).Add(now + off) }}
		}
		before := NewReceiver(clock("c", "1", 0))
		rival := before.Arrive(1, clock("a", "", 0).Begin(t.Context()).Start, Age{})
		rival.Narrow(now, Age{})
		now = c.after
		sent := clock("b", "", c.senderOff).Begin(t.Context())
		now = 2 * time.Hour
		heard, after := sent.Start, NewReceiver(clock("c", "2", c.receiverOff))
		if c.after < now { // its invitation was long on its way, and the answer to the first report was lost
			heard = before.Arrive(2, heard, Age{}).Mark().Start
		}
		now = 4 * time.Hour
		own := after.Arrive(2, heard, sent.Age())
		own.Narrow(now, sent.Age())
		if err := own.Follows(rival.Mark()); err != c.want {
			t.Errorf("%v: %v", c, err)
		}
	}
}

func TestAFoldOfTwoBootsKeepsTheOrder(t *testing.T) {
	var now time.Duration
	r := NewReceiver(Clock{"c", "c2", func() time.Duration { return now }, time.Now})
	at := func(start time.Duration) *Arrival { return r.Arrive(uint64(start), Start{"c2": {start, start}}, Age{}) }
	now = 40
	both := at(30).Fold(Mark{1, "c", Start{"c1": {99, 99}}}, at(20).Mark())
	if earlier, later := at(10).Follows(both), at(25).Follows(both); earlier == nil || later != nil {
		t.Errorf("an earlier copy gets %v, and a later one %v", earlier, later)
	}
}

func TestAWallClockThatStepsBackMakesNoCommandLater(t *testing.T) {
	command := Tell(time.Now().Add(-time.Minute))
	command.WallNS += int64(time.Hour)
	if age := SinceBoot("a").Begin(WithCommand(t.Context(), command.Started())).Age(); age.Most < time.Minute {
		t.Error("a command that has waited a minute is at most ", age.Most)
	}
}

func TestACommandInAnotherTimeNamespaceHasItsAgentsClock(t *testing.T) {
	if os.Getenv("ONSET_TELL") != "" {
		json.NewEncoder(os.Stdout).Encode(Tell(time.Now().Add(-time.Minute)))
		os.Exit(0)
	}
	for _, offset := range []int{-1, 86400} {
		unshare := []string{"--user", "--map-root-user", "--time", "--fork", fmt.Sprint("--boottime=", offset)}
		if out, err := exec.Command("unshare", append(unshare, "true")...).CombinedOutput(); err != nil {
			t.Skipf("no time namespace can be made: %v: %s", err, out)
		}
		child := exec.Command("unshare", append(unshare, os.Args[0], "-test.run=^"+t.Name()+"$")...)
		child.Env = append(os.Environ(), "ONSET_TELL=1")
		var command Command
		if out, err := child.Output(); json.Unmarshal(out, &command) != nil {
			t.Fatalf("%v: %s", err, out)
		}
		command.WallNS += int64(time.Hour)
		if waited := time.Since(command.Started()); waited < time.Minute || waited > time.Hour {
			t.Errorf("with an offset of %d s, a command that has waited a minute has waited %v", offset, waited)
		}
	}
}
