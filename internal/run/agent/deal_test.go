package agent

import (
	"errors"
	"slices"
	"testing"

	"github.com/braid-net/braid"
)

func siteOf(hosts, ranksEach int) (ownRanks []int) {
	for host := range hosts {
		ownRanks = append(ownRanks, slices.Repeat([]int{3 * host}, ranksEach)...)
	}
	return ownRanks
}

func checkCarriers(t *testing.T, d deal, ownRanks []int, teams int) {
	t.Helper()
	carriers, err := d.carriers(ownRanks, teams)
	if err != nil {
		t.Fatalf("%v in %d teams, dealt %v: %v", ownRanks, teams, d, err)
	}
	places, hosts := placesOf(ownRanks)
	for shard, rank := range carriers {
		if places[rank] != d[shard]%hosts || rank%teams != shard%teams {
			t.Fatalf("%v in %d teams, dealt %v: rank %d carries shard %d", ownRanks, teams, d, rank, shard)
		}
	}
	if len(carriers) != len(d) || len(slices.Compact(slices.Sorted(slices.Values(carriers)))) != len(ownRanks) {
		t.Fatalf("%v in %d teams, dealt %v: the carriers are %v", ownRanks, teams, d, carriers)
	}
}

func TestSitesOfLikeHostsCarryTheLargestOnesDeal(t *testing.T) {
	for _, each := range []int{1, 2, 4, 8} {
		for _, teams := range []int{1, 2, 4, 16} {
			for most := 1; most <= 12; most++ {
				for hosts := 1; hosts <= most; hosts++ {
					if most*each%teams == 0 && hosts*each%teams == 0 {
						checkCarriers(t, offerOf(siteOf(most, each)), siteOf(hosts, each), teams)
					}
				}
			}
		}
	}
}

func TestAnySitesCarryAModelThatIsNotSharded(t *testing.T) {
	sites := [][]int{{0}, {5, 5, 5}, {1, 0}, {0, 1, 0}, {2, 2, 2, 7}, {0, 1, 2, 3, 4}, siteOf(3, 2)}
	for _, one := range sites {
		for _, other := range sites {
			d := bid{Teams: 1, Offer: offerOf(one)}.heeding([]bid{{Teams: 1, Offer: offerOf(other)}}).Chosen
			checkCarriers(t, d, one, 1)
			checkCarriers(t, d, other, 1)
		}
	}
}

func TestTheLargestSitesRanksCarryTheirOwnShards(t *testing.T) {
	for _, site := range [][]int{siteOf(2, 2), {1, 0, 1, 0}} {
		if carriers, err := offerOf(site).carriers(site, 2); err != nil || !slices.Equal(carriers, []int{0, 1, 2, 3}) {
			t.Errorf("%v: %v, %v", site, carriers, err)
		}
	}
}

func TestASiteThatCannotCarryTheDealIsRefused(t *testing.T) {
	for _, site := range [][]int{{1, 0}, siteOf(2, 2)} {
		if _, err := offerOf(siteOf(2, 1)).carriers(site, 2); !errors.Is(err, braid.ErrSettings) {
			t.Errorf("%v: %v", site, err)
		}
	}
}

func TestARunningJobsDealPrevails(t *testing.T) {
	small, large := offerOf(siteOf(1, 2)), offerOf(siteOf(2, 2))
	heard := []bid{{}, {Teams: 1, Offer: large, Chosen: large}, {Teams: 1, Offer: deal{0}, Chosen: small, Running: true}}
	if own := (bid{Teams: 1, Offer: deal{0}}).heeding(heard); !slices.Equal(own.Chosen, small) || !own.Unequal {
		t.Errorf("it bids %+v", own)
	}
}

func TestAStateIsCutOnlyByLengthsThatFit(t *testing.T) {
	state := []byte("abc")
	if parts, err := cutParts(state, []int{1, 0, 2}, 3); err != nil || string(parts[2]) != "bc" {
		t.Errorf("%q, %v", parts, err)
	}
	for _, lengths := range [][]int{nil, {1, 1}, {4, -1}, {3}, {1, 1, 1}} {
		if _, err := cutParts(state, lengths, 2); err == nil {
			t.Errorf("took %v", lengths)
		}
	}
}
