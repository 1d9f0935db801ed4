package sim

import (
	"bytes"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/braid-net/braid/internal/lab/plant"
)

// TestPlantedBugsAreCaught builds these tests with bugs in the system, and
// expects the usual seeds to fail for the right reason.
func TestPlantedBugsAreCaught(t *testing.T) {
	if testing.Short() {
		t.Skip("it builds the system again")
	}
	overlay, err := plant.Overlay(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	binary := filepath.Join(t.TempDir(), "planted.test")
	if out, err := exec.Command("go", "test", "-c", overlay, "-o", binary).CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	for bug, verdict := range map[plant.Bug]string{
		plant.DoubleAdd:        "committed a wrong result",
		plant.LostChunk:        "are not those written|a clean end after",
		plant.StaleChunk:       "committed a wrong result",
		plant.RelayBitFlip:     "rejected [0-9]+ frames",
		plant.UncheckedBitFlip: "are not those written|committed a wrong result",
		plant.NoQuorum:         "did not hold its results|Committed:true.* but .*Committed:false|Committed:false.* but .*Committed:true",
		plant.WrongTree:        "aborted .* for no reason.*another tree",
		plant.TwoMemberships:   "two memberships",
		plant.ExcludedInput:    "committed a wrong result at .* among",
		plant.StaleInput:       "committed a wrong result at .* among",
		plant.EarlyVote:        "voted before it had caught up",
		plant.LostJob:          "the job was lost with no cause",
		plant.FalseSilence:     "left out with no cause",
		plant.StaleView:        "two histories",
		plant.NoFence:          "two runs",
		plant.NoCheck:          "two runs",
		plant.AdderRepeats:     "for no reason.*check of the sum failed at host .*not that of its terms",
		plant.AdderBitFlip:     "for no reason.*check of the sum failed at host .*not that of its terms",
		plant.AdderSwaps:       "for no reason.*check of the sum failed at host .*not that of its terms",
		plant.TermNudge:        "for no reason.*check of the sum failed at host .*not that of its terms",
		plant.TermBitFlip:      "for no reason.*check of the sum failed at host .*not that of its terms",
		plant.EncoderBitFlip:   "for no reason.*check of the sum failed from host .*does not decode",
		plant.DecoderBitFlip:   "for no reason.*check of the sum failed from host .*does not decode",
	} {
		t.Run(string(bug), func(t *testing.T) {
			seeds, failures := "TestSeeds", "20"
			if slices.Contains([]plant.Bug{plant.TwoMemberships, plant.ExcludedInput, plant.EarlyVote, plant.LostJob, plant.FalseSilence}, bug) {
				seeds = "TestElasticSeeds"
			}
			if slices.Contains([]plant.Bug{plant.StaleView, plant.NoFence, plant.NoCheck}, bug) {
				seeds, failures = "TestLaunchSeeds", "1"
			}
			where := "seed "
			if bug == plant.StaleInput { // it shows in only one seed of some hundreds
				seeds, where = "GivesItsNewInput", "input_test.go"
			}
			cmd := exec.Command(binary, "-test.run", seeds, "-test.v", "-sought", verdict, "-failures", failures)
			cmd.Env = append(cmd.Environ(), "BRAID_PLANT="+string(bug))
			out, err := cmd.CombinedOutput()
			found := regexp.MustCompile(where + ".*(" + verdict + ").*").Find(out)
			if err == nil || found == nil {
				t.Fatalf("not caught:\n%s", out)
			}
			if strings.Contains(verdict, "check of the sum") && bytes.Contains(out, []byte("wrong result")) {
				t.Errorf("it was caught, but not every time:\n%s", out)
			}
			t.Logf("%s\n%s", found, regexp.MustCompile("[0-9]+ seeds from 1, [0-9]+ failed").Find(out))
		})
	}
}
