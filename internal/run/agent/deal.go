package agent

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/braid-net/braid"
)

// An elastic job deals its groups to each site's hosts in turn, and all its sites have the same groups. So where sites differ,
// they all cut their tensors into the shards of the largest, and a smaller site's ranks carry several.

// A deal lists the group in which each shard travels.
type deal []int

// outranks orders deals so that every site chooses the same.
func (d deal) outranks(other deal) bool {
	return cmp.Or(cmp.Compare(len(d), len(other)), slices.Compare(other, d)) > 0
}

// placesOf turns the host of each of a site's ranks into its place among their hosts, and counts those.
func placesOf(ownRanks []int) (places []int, hosts int) {
	sorted := slices.Compact(slices.Sorted(slices.Values(ownRanks)))
	for _, host := range ownRanks {
		place, _ := slices.BinarySearch(sorted, host)
		places = append(places, place)
	}
	return places, len(sorted)
}

// offerOf returns the deal that suits a site: rank i carries shard i. Hosts with fewer ranks than others carry as many shards.
func offerOf(ownRanks []int) (offer deal) {
	places, hosts := placesOf(ownRanks)
	taken := make([]int, hosts)
	for _, place := range places {
		offer = append(offer, taken[place]*hosts+place)
		taken[place]++
	}
	for group := range hosts * slices.Max(taken) {
		if group/hosts >= taken[group%hosts] {
			offer = append(offer, group)
		}
	}
	return offer
}

// carriers returns the rank of a site that carries each shard. It is on the host of the shard's group, and in the shard's team:
// ranks, and shards, whose numbers differ by a multiple of teams are of one part of the model.
func (d deal) carriers(ownRanks []int, teams int) ([]int, error) {
	places, hosts := placesOf(ownRanks)
	able := map[[2]int][]int{} // by place and team, in the order of their turns
	for rank, place := range places {
		key := [2]int{place, rank % teams}
		able[key] = append(able[key], rank)
	}
	var carriers []int
	busy := map[int]bool{}
	for shard, group := range d {
		key := [2]int{group % hosts, shard % teams}
		turns := able[key]
		if len(turns) == 0 {
			break
		}
		carriers, able[key], busy[turns[0]] = append(carriers, turns[0]), append(turns[1:], turns[0]), true
	}
	switch {
	case len(ownRanks) > len(d):
		return nil, fmt.Errorf("%w: this site has %d ranks, and none may have more than the %d of the job's largest founder", braid.ErrSettings, len(ownRanks), len(d))
	case len(carriers) < len(d) || len(busy) < len(ownRanks) || len(d)%teams != 0:
		return nil, fmt.Errorf("%w: this site's ranks cannot carry the job's shards: give its hosts as many ranks each as the largest site's, in the same order", braid.ErrSettings)
	}
	return carriers, nil
}

// takeDeal gives the host's ranks their groups, and the job what its sites must agree on.
func (j *job) takeDeal(d deal, cfg *braid.JobConfig) (err error) {
	j.deal = d
	j.carriers, err = d.carriers(j.spec.OwnRanks, j.spec.Teams)
	if err != nil {
		return err
	}
	local, listed := map[int]int{}, listedAs(j.self, j.spec.Spares)
	for rank, host := range j.spec.OwnRanks {
		if host == listed {
			local[rank] = len(local)
		}
	}
	if len(local) != j.spec.LocalSize {
		return fmt.Errorf("the job lists %d ranks at %s/%d, but its local size is %d", len(local), j.self.Site, j.self.Host, j.spec.LocalSize)
	}
	j.groups = make([][]int, len(local))
	for shard, rank := range j.carriers {
		if index, here := local[rank]; here {
			j.groups[index] = append(j.groups[index], d[shard])
		}
	}
	cfg.Groups, cfg.Layout = len(d), fmt.Sprint(j.spec.Layout, j.spec.Teams, d)
	return nil
}

// listedAs returns the number of a host in its job's lists. A spare goes by that of the dead host whose place it has.
func listedAs(host braid.Addr, spares map[string]map[int]int) int {
	for dead, spare := range spares[host.Site] {
		if spare == host.Host {
			return dead
		}
	}
	return host.Host
}
