package mesh

import (
	"cmp"
	"hash/crc32"
	"math"
	"regexp"
	"slices"
	"strings"
)

// Weight is a party's claim on a link that others want too, in hundredths.
type Weight uint16

const (
	// LeastPartyWeight and MostPartyWeight bound what the cluster file may say.
	LeastPartyWeight, MostPartyWeight = 0.01, 100

	// JobWeight is that of a job that the cluster file does not name.
	JobWeight Weight = 100
	// PlainWeight is that of all the streams and objects together that it does not name: an eighth of a link beside one job.
	// Relays raise it to keep that part beside more.
	PlainWeight = JobWeight / 7
)

// WeightOf rounds a number from LeastPartyWeight to MostPartyWeight.
func WeightOf(number float64) Weight { return Weight(math.Round(number * float64(JobWeight))) }

// Number returns it as the cluster file has it.
func (w Weight) Number() float64 { return float64(w) / float64(JobWeight) }

// PartyKind is a kind of traffic that the cluster file can give a weight.
type PartyKind uint8

// The kinds.
const (
	StreamParty  PartyKind = iota // named by its program, or by where it is forwarded to
	JobParty                      // by its run
	CopyParty                     // by the offered folder that it goes to
	VersionParty                  // by the name that it is published under
)

// Valid implements wire.Limited.
func (k PartyKind) Valid() bool { return k <= VersionParty }

func (k PartyKind) String() string { return [...]string{"stream", "job", "copy", "version"}[k] }

// Party is traffic that has one share of each link, however many hosts send it. The zero value is the plain party, of all that has no share of its own.
type Party struct {
	Kind PartyKind
	Name string `wire:"exact"`
}

// PartyOfJob returns that of a job. Those whose names are the same up to the first slash are one run's, as PyTorch's groups are.
func PartyOfJob(name string) Party {
	run, _, _ := strings.Cut(name, "/")
	return Party{JobParty, run}
}

// Compare orders parties by kind, and then by name.
func (p Party) Compare(other Party) int {
	return cmp.Or(cmp.Compare(p.Kind, other.Kind), cmp.Compare(p.Name, other.Name))
}

// SeveralRuns reports whether the sites' jobs are of more than one party.
func (t Table) SeveralRuns() bool {
	var first Party
	for i := range t {
		for _, job := range t[i].Work.Statuses {
			p := PartyOfJob(job.Name)
			first = cmp.Or(first, p)
			if p != first {
				return true
			}
		}
	}
	return false
}

// Badge is what a chunk tells relays of its party.
type Badge struct {
	Party  uint32 // a hash; 0 for the plain one
	Weight Weight
}

// Rule gives a weight to each party whose name fits a pattern, in which a star stands for any text.
type Rule struct {
	Pattern Party
	Weight  Weight
}

// launchToken is what the PyTorch backend adds to a run's name, afresh at each launch.
var launchToken = regexp.MustCompile(`-[0-9a-f]{32}$`)

// Covers reports whether the rule is for a party.
func (r Rule) Covers(p Party) bool {
	return p.Kind == r.Pattern.Kind && (fits(r.Pattern.Name, p.Name) || (p.Kind == JobParty && fits(r.Pattern.Name, launchToken.ReplaceAllString(p.Name, ""))))
}

func fits(pattern, name string) bool {
	pieces := strings.Split(pattern, "*")
	rest, ok := strings.CutPrefix(name, pieces[0])
	if !ok || len(pieces) == 1 {
		return name == pattern
	}
	for _, piece := range pieces[1 : len(pieces)-1] {
		_, rest, ok = strings.Cut(rest, piece)
		if !ok {
			return false
		}
	}
	return strings.HasSuffix(rest, pieces[len(pieces)-1])
}

// Rules are the cluster file's. The first that covers a party holds.
type Rules []Rule

// Badge returns a party's. One that is no job and has no rule is part of the plain party.
func (rules Rules) Badge(p Party) Badge {
	id := crc32.Update(uint32(p.Kind), crc32.IEEETable, []byte(p.Name))
	switch i := slices.IndexFunc(rules, func(r Rule) bool { return r.Covers(p) }); {
	case i >= 0 && p != Party{}:
		return Badge{id, rules[i].Weight}
	case p.Kind == JobParty:
		return Badge{id, JobWeight}
	}
	return Badge{0, PlainWeight}
}

// PartyUse is what a party is sending to other sites. It is only for operators.
type PartyUse struct {
	Party  Party // its name is cut to MaxJobName
	Weight Weight
	Rate   float64 // bytes a second
}

// Valid implements wire.Limited.
func (u *PartyUse) Valid() bool { return len(u.Party.Name) <= MaxJobName }

// maxUses bounds the parties that one report describes.
const maxUses = 16

// AddUse adds one host's or site's to w, if there is room.
func (w *Work) AddUse(u PartyUse) {
	u.Party.Name = u.Party.Name[:min(len(u.Party.Name), MaxJobName)]
	i, found := slices.BinarySearchFunc(w.Uses, u.Party, func(a PartyUse, b Party) int { return a.Party.Compare(b) })
	if found {
		w.Uses[i].Rate += u.Rate
	} else if len(w.Uses) < maxUses {
		w.Uses = slices.Insert(w.Uses, i, u)
	}
}
