package sim

import (
	"bytes"
	"os/exec"
	"path/filepath"
	"regexp"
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
	t.Parallel()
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
		plant.SiblingDrops:     "committed a wrong result",
		plant.SiblingDoubles:   "committed a wrong result",
		plant.SiblingBitFlip:   "for no reason.*check of the sum failed at host .*not that of its terms",
		plant.TwoMemberships:   "two memberships",
		plant.ExcludedInput:    "committed a wrong result at .* among",
		plant.StaleInput:       "committed a wrong result at .* among",
		plant.EarlyVote:        "voted before it had caught up",
		plant.LostJob:          "the job was lost with no cause",
		plant.NoReports:        "the job was lost",
		plant.FalseSilence:     "left out with no cause",
		plant.LostUnvoted:      "was lost with no cause",
		plant.LostByOneDisk:    "was lost with no cause",
		plant.ForgottenCause:   "for no reason.*forgotten",
		plant.GraceHang:        "no step commits while site . is away",
		plant.ShortGrace:       "left out with no cause",
		plant.LateFetch:        "was excluded, though nothing has failed|it has only been late|was silent for only",
		plant.YoungerStops:     "told that it has been replaced|failed at .*replaced",
		plant.BarePriorities:   "less than a share",
		plant.ShareByHost:      "off its weight",
		plant.BusyStalls:       "less than a share: .*background true",
		plant.BlindRetries:     "less than a share",
		plant.LostNotice:       "has not finished the step",
		plant.StaleView:        "two histories",
		plant.MoveLost:         "was dealt to 0 hosts",
		plant.MoveKeepsOpening: "for no reason|has not finished the step",
		plant.MoveOutlivesView: "was dealt to . hosts|has not finished the step",
		plant.SkippedUntold:    "for no reason|has not finished the step",
		plant.ChargeDropped:    "for no reason|has not finished the step",
		plant.FalseTie:         "are tied, though they are independent",
		plant.NoFence:          "two runs",
		plant.NoAnchor:         "was lost with no cause",
		plant.AnyDisk:          "two runs|two histories",
		plant.StaleAnchor:      "two runs|two histories",
		plant.NoCheck:          "two runs",
		plant.AdderRepeats:     "for no reason.*check of the sum failed at host .*not that of its terms",
		plant.AdderBitFlip:     "for no reason.*check of the sum failed at host .*not that of its terms",
		plant.AdderSwaps:       "for no reason.*check of the sum failed at host .*not that of its terms",
		plant.TermNudge:        "for no reason.*check of the sum failed at host .*not that of its terms",
		plant.TermBitFlip:      "for no reason.*check of the sum failed at host .*not that of its terms",
		plant.EncoderBitFlip:   "for no reason.*check of the sum failed from host .*does not decode",
		plant.DecoderBitFlip:   "for no reason.*check of the sum failed from host .*does not decode",
	} {
		for _, seeds := range familiesOf(bug) {
			t.Run(string(bug)+"/"+seeds, func(t *testing.T) {
				failures := "1"
				if strings.Contains(verdict, "check of the sum") {
					failures = "20"
				}
				where := "seed "
				if !strings.HasSuffix(seeds, "Seeds") {
					where = "_test.go"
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
}

// familiesOf returns the tests that must each catch a bug.
func familiesOf(bug plant.Bug) []string {
	switch bug {
	case plant.TwoMemberships, plant.ExcludedInput, plant.EarlyVote, plant.LostJob, plant.FalseSilence:
		return []string{"TestElasticSeeds"}
	case plant.StaleView, plant.NoFence, plant.NoCheck:
		return []string{"TestLaunchSeeds"}
	case plant.SiblingDrops, plant.SiblingDoubles, plant.SiblingBitFlip:
		return []string{"TestAdderSeeds", "TestElasticAdderSeeds"}
	case plant.MoveLost, plant.MoveKeepsOpening, plant.MoveOutlivesView:
		return []string{"TestMoveSeeds"}
	case plant.SkippedUntold, plant.ChargeDropped:
		return []string{"TestDiversionSeeds"}
	case plant.NoAnchor:
		return []string{"TestOnlyRelaySeeds"}
	case plant.AnyDisk, plant.StaleAnchor:
		return []string{"TestOnlyRelayLaunchSeeds"}
	case plant.StaleInput: // it shows in only one seed of some hundreds
		return []string{"GivesItsNewInput"}
	case plant.LostByOneDisk: // likewise
		return []string{"TestAFixedJobWaitsBesideOneEmptyDisk", "TestAnElasticJobWaitsBesideOneEmptyDisk"}
	case plant.ForgottenCause:
		return []string{"TestSeeds", "TestElasticSeeds"}
	case plant.NoReports:
		return []string{"TestReserveSeeds"}
	case plant.LateFetch:
		return []string{"TestGraceSeeds", "TestSilenceSeeds"}
	case plant.ShortGrace:
		return []string{"TestGraceSeeds"}
	case plant.BarePriorities, plant.BusyStalls, plant.BlindRetries:
		return []string{"TestShareSeeds"}
	case plant.ShareByHost:
		return []string{"WeightsThatChange"}
	case plant.FalseTie:
		return []string{"TestMetroSeeds"}
	case plant.GraceHang:
		return []string{"TestAwaySeeds"}
	case plant.YoungerStops:
		return []string{"TestSuccessionSeeds", "TestLaunchSeeds"}
	}
	return []string{"TestSeeds"}
}
