package fixed

import (
	"fmt"
	"testing"
	"time"
)

const crowd = 48

func TestRandomFaultsAtACrowdedSite(t *testing.T) {
	for seed := range *seeds / 200 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			stormIn(newWorld(t, uint64(seed), crowd+2, 2, 1)).blow()
		})
	}
}

func TestACrowdedSiteCommitsWithinMillisecondsOfASmallOne(t *testing.T) {
	took := func(hosts int) time.Duration {
		w := joined(t, hosts, hosts, hosts)
		w.route = worldwide
		return w.timeCommit(func(int) bool { return true })
	}
	if small, crowded := took(2), took(2*crowd); crowded > small+3*time.Millisecond {
		t.Errorf("it took %v, against %v", crowded, small)
	}
}
