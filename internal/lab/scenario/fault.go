package scenario

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"
)

// The values of Fault.Do.
const (
	Kill      = "kill"
	Pause     = "pause"
	Starve    = "starve"
	Isolate   = "isolate"
	Cut       = "cut"
	Loss      = "loss"
	Corrupt   = "corrupt"
	Duplicate = "duplicate"
	Reorder   = "reorder"
	Delay     = "delay"
	MTU       = "mtu"
	Slow      = "slow"
	Steal     = "steal"
	Packets   = "packets"
	PowerLoss = "power_loss"
	OldDisk   = "old_disk"
	FullDisk  = "full_disk"
	Late      = "late"
)

// Fault begins AfterS into step Step and is undone ForS later; with no ForS, never.
type Fault struct {
	Step    int      `json:"step"`
	AfterS  float64  `json:"after_s"`
	Do      string   `json:"do"`
	Targets []string `json:"targets"`
	Pct     float64  `json:"pct,omitempty"`
	Ms      float64  `json:"ms,omitempty"`
	Mbps    float64  `json:"mbps,omitempty"`
	PPS     float64  `json:"pps,omitempty"`
	Size    int      `json:"size,omitempty"`
	ForS    float64  `json:"for_s,omitempty"`
}

// Lateness returns how much later than it would a site enters a step.
func (s *Scenario) Lateness(step int, site string) (late time.Duration) {
	for _, f := range s.Faults {
		if f.Do == Late && f.Step == step && slices.Contains(f.Targets, KindSite+"/"+site) {
			late += Seconds(f.Ms / 1000)
		}
	}
	return late
}

// The values of Target.Kind.
const (
	KindRelay      = "relay"
	KindHost       = "host"
	KindController = "controller"
	KindSite       = "site"
	KindLink       = "link"
)

// targetKinds says what each fault applies to.
var targetKinds = map[string][]string{
	Kill:      {KindRelay, KindHost, KindController, KindSite},
	Pause:     {KindRelay, KindHost, KindController, KindSite},
	Starve:    {KindRelay, KindHost, KindController, KindSite},
	Isolate:   {KindRelay, KindHost, KindController, KindSite},
	Cut:       {KindLink},
	Corrupt:   {KindLink},
	Duplicate: {KindLink},
	Reorder:   {KindLink},
	MTU:       {KindLink, KindRelay, KindHost},
	Loss:      {KindLink, KindRelay, KindHost},
	Delay:     {KindLink, KindRelay, KindHost},
	Slow:      {KindRelay, KindHost},
	Steal:     {KindRelay, KindHost},
	Packets:   {KindRelay, KindHost},
	PowerLoss: {KindRelay, KindHost, KindController, KindSite},
	OldDisk:   {KindRelay},
	FullDisk:  {KindRelay},
	Late:      {KindSite},
}

// Target is one of a fault's targets, taken apart.
type Target struct {
	Kind string
	Site string // for a link, where it starts; empty for the controller
	To   string // where a link ends
	N    int    // which relay or host, modulo the number running
	All  bool   // "*" in place of N
}

// Names reports whether the target includes machine n of those of a kind that run at a site.
func (t Target) Names(kind, site string, n, running int) bool {
	switch t.Kind {
	case KindSite:
		return t.Site == site
	case KindController:
		return kind == KindController
	}
	return t.Kind == kind && t.Site == site && (t.All || t.N%running == n)
}

// ParseTarget reads a target such as "relay/oregon/3" or "link/oregon/tokyo".
func ParseTarget(s string) (Target, error) {
	parts := strings.Split(s, "/")
	kind := parts[0]
	switch {
	case kind == KindController && len(parts) == 1:
		return Target{Kind: kind}, nil
	case kind == KindSite && len(parts) == 2:
		return Target{Kind: kind, Site: parts[1]}, nil
	case kind == KindLink && len(parts) == 3:
		return Target{Kind: kind, Site: parts[1], To: parts[2]}, nil
	case (kind == KindRelay || kind == KindHost) && len(parts) == 3:
		if parts[2] == "*" {
			return Target{Kind: kind, Site: parts[1], All: true}, nil
		}
		if n, err := strconv.Atoi(parts[2]); err == nil && n >= 0 {
			return Target{Kind: kind, Site: parts[1], N: n}, nil
		}
	}
	return Target{}, fmt.Errorf("%q is not a target; write relay/SITE/N, relay/SITE/*, host/SITE/N, controller, site/SITE or link/FROM/TO", s)
}
