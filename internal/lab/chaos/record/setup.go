package record

import (
	"slices"
	"time"
)

// Setup is the cluster and the work of a run.
type Setup struct {
	Seed    uint64      `json:"seed"`
	Lanes   string      `json:"lanes"`
	Sites   []Site      `json:"sites"` // the controller is at the first
	Links   [][2]string `json:"links"` // each runs both ways
	Jobs    []Job       `json:"jobs"`
	Elastic *Job        `json:"elastic,omitempty"` // one more, whose members change
}

// Site is one site of the cluster.
type Site struct {
	Name   string `json:"name"`
	Relays int    `json:"relays"`
	Hosts  int    `json:"hosts"`
}

// MaxGroups is the most that a job has.
const MaxGroups = 16

// Job is a job that steps without pause for the whole run.
type Job struct {
	Name         string        `json:"name"`
	Hosts        []Host        `json:"hosts"` // in the order of the sites
	Schedule     string        `json:"schedule"`
	Reproducible bool          `json:"reproducible,omitempty"`
	MinSites     int           `json:"min_sites,omitempty"`
	Grace        time.Duration `json:"grace,omitempty"` // its hosts are then late now and again, and it broadcasts
	Dealt        bool          `json:"dealt,omitempty"` // its groups but the first move at random between steps
	Codec        string        `json:"codec,omitempty"`
	Patience     time.Duration `json:"patience"`
	// Deadline is the caller's, for one step; 0 means none. It doubles with
	// each step that misses it, so that a slow network is not a hang.
	Deadline time.Duration `json:"deadline,omitempty"`
	MaxBytes int           `json:"max_bytes"` // of one site's inputs to a step
}

// Thinning is 1 for up to five sites, and 4 for sixteen. Links and steps are so many times smaller, so that one machine
// can run them all. Streams are smaller by its square, as the pairs that may have to share a link grow by about that.
func (s *Setup) Thinning() int { return (len(s.Sites) + 4) / 5 }

// Hosts lists every host.
func (s *Setup) Hosts() (hosts []Host) {
	for _, site := range s.Sites {
		for n := range site.Hosts {
			hosts = append(hosts, Host{site.Name, n})
		}
	}
	return hosts
}

// Peers lists the hosts that one host keeps dialling: one at every other site,
// and a neighbour at its own if it has any.
func (s *Setup) Peers(from Host) (peers []Host) {
	for _, site := range s.Sites {
		if peer := (Host{site.Name, (from.N + 1) % site.Hosts}); peer != from {
			peers = append(peers, peer)
		}
	}
	return peers
}

// Rounding returns how far the job's codec may move an element of a call, as a share of the largest in its block; 0 if it does not round them.
func (j *Job) Rounding(call Call) float64 {
	const leastRounded = 4 << 10
	adds := call.Kind == AllReduce || call.Kind == ReduceScatter
	size := map[string]int{"f32": 4, "bf16": 2, "f16": 2}[call.Type]
	if !adds || call.Count*size < leastRounded || len(j.Sites()) == 1 {
		return 0
	}
	return map[string]float64{"int8": 1.0 / 254, "int4": 1.0 / 14}[j.Codec]
}

// Sites lists the job's sites in order of rank.
func (j *Job) Sites() (sites []string) {
	for _, host := range j.Hosts {
		sites = append(sites, host.Site)
	}
	return slices.Compact(sites)
}

// IsDealt reports whether a group moves, so that only a step's record says who its members are.
func (j *Job) IsDealt(group int) bool { return j.Dealt && group > 0 }

// Members lists a group's hosts in order of rank, unless it is dealt.
func (j *Job) Members(group int) (members []Host) {
	for _, site := range j.Sites() {
		local := slices.DeleteFunc(slices.Clone(j.Hosts), func(h Host) bool { return h.Site != site })
		members = append(members, local[group%len(local)])
	}
	return members
}
