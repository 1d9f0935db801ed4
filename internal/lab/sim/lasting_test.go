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
