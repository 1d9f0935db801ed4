package watch

import (
	"fmt"
	"strings"

	"github.com/braid-net/braid/internal/proto/mesh"
)

// Build is a program, and which of a site's nodes run it.
type Build struct {
	Release    string `json:"release"`
	Protocol   int    `json:"protocol"`
	Relays     []int  `json:"relays"`
	Hosts      []int  `json:"hosts"`
	Controller bool   `json:"controller"`
}

func buildsOf(row mesh.Row) []Build {
	builds := []Build{}
	for _, b := range row.Work.Builds {
		builds = append(builds, Build{b.Release, int(b.Protocol), idsOf(b.Relays), idsOf(b.Hosts), b.Controller})
	}
	return builds
}

func idsOf(set mesh.HostSet) []int {
	ids := []int{}
	for id := range 8 * len(set) {
		if set.Has(uint16(id)) {
			ids = append(ids, id)
		}
	}
	return ids
}

// Nodes lists them for a person, as in "relays 0-3,7; hosts 2; controller".
func (b Build) Nodes() string {
	var kinds []string
	if len(b.Relays) > 0 {
		kinds = append(kinds, "relays "+ranges(b.Relays))
	}
	if len(b.Hosts) > 0 {
		kinds = append(kinds, "hosts "+ranges(b.Hosts))
	}
	if b.Controller {
		kinds = append(kinds, "controller")
	}
	return strings.Join(kinds, "; ")
}

func ranges(ids []int) string {
	var runs []string
	for len(ids) > 0 {
		length := 1
		for length < len(ids) && ids[length] == ids[0]+length {
			length++
		}
		run := fmt.Sprint(ids[0])
		if length > 1 {
			run += fmt.Sprint("-", ids[length-1])
		}
		runs, ids = append(runs, run), ids[length:]
	}
	return strings.Join(runs, ",")
}
