package sim

import "testing"

func TestLastingSeeds(t *testing.T) { runSeeds(t, RunLasting) }

// A starved relay has its site's only lane, and two of the three far relays lose most of what they are sent.
func TestAGoodPartnerIsNotLeftForTheRateThatABadOneCaused(t *testing.T) {
	heavy(t)
	if _, err := RunLasting(39545, nil); err != nil {
		t.Fatal(err)
	}
}

// The relay that is left, of sixteen, was no voter, and was still catching up when the others died.
func TestAJobOnOneSiteMovesToARelayThatHadOnlyJustStarted(t *testing.T) {
	if _, err := RunLasting(3100214, nil); err != nil {
		t.Fatal(err)
	}
}
