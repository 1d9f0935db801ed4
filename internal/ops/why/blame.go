package why

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/trace"
)

// Something is always last, and some link always binds. So nothing is accused for that alone: it must
// stand out by what was measured of it, beside its like or its own past, and lie on the step's way.

const (
	// leastDelay is the least lateness, or time held up, that is told from chance and from the clocks' error.
	leastDelay = 0.1
	// A trainer is late by at least lateShare of the step's own time.
	lateShare = 0.25
	// A step is slower than usual if it takes slowerBy times as long.
	slowerBy = 1.1
	// maxFindings is how many are reported besides the cause.
	maxFindings = 8
)

// Kind is a kind of cause.
type Kind string

// The kinds.
const (
	Late    Kind = "late"    // a trainer entered the step late, or has yet to
	Silent  Kind = "silent"  // a host or a relay did not answer
	Starved Kind = "starved" // it was short of processor time
	Slow    Kind = "slow"    // its own network held it back
	Lossy   Kind = "lossy"   // a link, or a relay's lanes
	Shrunk  Kind = "shrunk"  // a link carried far less than it used to
	Left    Kind = "left"    // an elastic job went on without a site
	Down    Kind = "down"    // a link
)

// Finding is something that stood out in a step.
type Finding struct {
	Kind Kind `json:"kind"`
	// Subjects are such as "host tokyo/1", "relay tokyo/3" or "link tokyo → seoul". Only trainers and silent hosts come several at a time.
	Subjects []string `json:"subjects"`
	Text     string   `json:"text"`

	about  mesh.Subject // of a machine
	weight float64      // findings of more weight explain those of less
	aside  bool         // it did not hold the step up, as far as can be seen
}

// Subject returns the subjects in a few words.
func (f *Finding) Subject() string { return some(f.Subjects, 3) }

func (s *step) found(kind Kind, about mesh.Subject, weight float64, format string, args ...any) Finding {
	name := s.nameOf(about)
	return Finding{Kind: kind, Subjects: []string{name}, Text: name + " " + fmt.Sprintf(format, args...), about: about, weight: weight}
}

// Weights of findings. Within each class, how bad one is adds up to 1.
const (
	linkWeight = 2 * iota
	networkWeight
	processorWeight
	lateWeight
	hangWeight
)

func (s *step) blame(r *Report, links []*link) {
	machines := s.starved()
	machines = append(machines, s.slowNetworks(links, machines)...)
	machines = append(machines, s.missedRelays(machines)...)
	findings := slices.Concat(s.awaited(), s.left(), s.unheard(), s.late(machines), machines, s.troubledLinks(links, machines))
	slices.SortStableFunc(findings, func(a, b Finding) int {
		return cmp.Or(cmp.Compare(trace.Level(a.aside), trace.Level(b.aside)), cmp.Compare(b.weight, a.weight))
	})
	r.Verdict = s.acquit(len(findings) > 0)
	if len(findings) > 0 && !findings[0].aside {
		r.Cause, r.Verdict, findings = &findings[0], findings[0].Text, findings[1:]
	}
	r.Also = append([]Finding{}, findings[:min(len(findings), maxFindings)]...)
}

// slower reports whether the step took longer than those before it, or there were none.
func (s *step) slower() bool { return s.sync() >= slowerBy*s.usualSync() }

func (s *step) hangs() bool {
	return slices.ContainsFunc(s.hosts, func(p *part) bool { return p.job.Hangs })
}

// acquit says why nothing is accused.
func (s *step) acquit(asides bool) string {
	usual, nothing := s.usualSync(), "no host, relay or link stands out"
	if asides {
		nothing = "what stands out does not seem to have held the step up"
	}
	switch told := s.bestInformed(); {
	case s.open() && !s.hangs():
		return "the step is under way, and " + nothing
	case s.open() && told.Reason != "" && told.Outcome == trace.Open:
		return fmt.Sprintf("cannot tell: %s. %s waits for %s: %s", nothing, s.nameOf(told.Subject), s.name(told.Blamed), told.Reason)
	case len(s.silent) > 0:
		return "cannot tell: some nodes do not answer. Among the rest, " + nothing
	case usual > 0 && s.slower() && s.sync()-usual >= leastDelay:
		return "cannot tell: the step was slower than usual, but " + nothing
	}
	return nothing
}

// several makes one finding of hosts that have all done the same.
func (s *step) several(kind Kind, hosts []mesh.Subject, weight float64, one, many string) []Finding {
	if len(hosts) == 0 {
		return nil
	}
	f := Finding{Kind: kind, Subjects: each(hosts, s.nameOf), weight: weight}
	if len(hosts) > 1 {
		one = many
	}
	f.Text = fmt.Sprintf(one, f.Subject())
	return []Finding{f}
}

func subjects(parts []*part) []mesh.Subject {
	return each(parts, func(p *part) mesh.Subject { return p.Subject })
}

// awaited finds whom a step waits for that has not committed.
func (s *step) awaited() []Finding {
	told := s.bestInformed()
	if told.Outcome != trace.Open && told.Outcome != trace.Aborted {
		return nil
	}
	guilty := func(n mesh.Subject) bool {
		return n.Role == mesh.HostRole && (told.Outcome == trace.Open || n.Site == told.Blamed)
	}
	gone := subjects(those(s.absent, func(p *part) bool { return !p.job.Joined && p.job.Last <= s.number }))
	findings := slices.Concat(
		s.several(Silent, those(s.silent, guilty), hangWeight+1, "%s does not answer", "%s do not answer"),
		s.several(Silent, those(gone, guilty), hangWeight+0.5, "%s has restarted, or left the job", "%s have restarted, or left the job"))
	if s.end.Sub(s.first).Seconds() < leastDelay {
		return findings
	}
	idle := append(s.unbegun(), those(s.hosts, func(p *part) bool { return p.submitted() == 0 })...)
	findings = append(findings, s.several(Late, those(subjects(idle), guilty), hangWeight,
		"the trainer of %s has not entered the step", "the trainers of %s have not entered the step")...)
	// Until a host is sealed its caller may be at work, and all may be.
	unsealed := those(s.hosts, func(p *part) bool { return p.Sealed == 0 && p.submitted() != 0 })
	if len(idle) == 0 && len(unsealed) < len(s.hosts) && s.sync() >= leastDelay && told.Outcome == trace.Open {
		findings = append(findings, s.several(Late, subjects(unsealed), hangWeight,
			"the trainer of %s has not asked for the commit", "the trainers of %s have not asked for the commit")...)
	}
	return findings
}

// left finds the sites that an elastic job lost in the step. It waits for them first, unless they said goodbye.
func (s *step) left() (findings []Finding) {
	for _, site := range s.bestInformed().Left.Sites() {
		f := s.found(Left, mesh.Subject{Role: mesh.WholeSite, Site: site}, hangWeight, "left the job, and the step went on without it")
		f.aside = !s.slower()
		findings = append(findings, f)
	}
	return findings
}

// unheard finds a silent host whose groups came far behind in a step that was slow. One that is short enough of processors cannot answer either.
func (s *step) unheard() []Finding {
	const far = 1.5
	hosts := those(s.silent, isHost)
	if len(hosts) != 1 || s.usualSync() == 0 || s.sync() < far*s.usualSync() {
		return nil
	}
	var heard []uint32 // the silent one has the rest
	for _, p := range s.hosts {
		if p.Site == hosts[0].Site && p.Subject != hosts[0] {
			heard = append(heard, p.Groups...)
		}
	}
	for _, p := range s.hosts {
		beside := slices.ContainsFunc(p.Groups, func(g uint32) bool { return !slices.Contains(heard, g) })
		if !beside && far*s.since(p, p.Voted) > s.sync() {
			return nil
		}
	}
	if len(heard) == 0 { // all are in its groups, so they tell nothing
		return nil
	}
	return []Finding{s.found(Silent, hosts[0], networkWeight-0.1, "is the likely cause: it does not answer, and all that it had no part in was done long before")}
}

// ready returns when a trainer had done its part: it had entered the step, and did not keep its host's vote waiting.
func (s *step) ready(p *part) (at, dawdled float64) {
	if p.Held != 0 && p.Sealed > p.Held {
		dawdled = (p.Sealed - p.Held).Seconds()
	}
	return s.since(p, p.Entered) + dawdled, dawdled
}

// late finds the trainers that came well after all the others, which came together.
func (s *step) late(machines []Finding) []Finding {
	hosts := those(s.hosts, func(p *part) bool { return p.submitted() != 0 })
	ready := func(p *part) float64 {
		at, _ := s.ready(p)
		return at
	}
	slices.SortStableFunc(hosts, func(a, b *part) int { return cmp.Compare(ready(a), ready(b)) })
	first, gap := 0, 0.0
	for i := max((len(hosts)+1)/2, 1); i < len(hosts); i++ {
		if between := ready(hosts[i]) - ready(hosts[i-1]); between > gap {
			first, gap = i, between
		}
	}
	if first == 0 {
		return nil
	}
	prompt, tardy := hosts[:first], hosts[first:]
	times := each(prompt, ready)
	spread := quantile(times, 0.9) - quantile(times, 0.1)
	// A host that learnt the last outcome late enters late, and its trainer is innocent. This also needs no clock but its own.
	if !slices.ContainsFunc(hosts, func(p *part) bool { return p.After == 0 }) {
		took := func(p *part) float64 {
			_, dawdled := s.ready(p)
			return (p.Entered - p.After).Seconds() + dawdled
		}
		gap = min(gap, typical(each(tardy, took))-typical(each(prompt, took)))
	} else {
		gap -= tardy[0].clock.doubt().Seconds()
	}
	own := s.sync() - max(ready(hosts[len(hosts)-1]), 0)
	if gap < max(leastDelay, 2*spread, lateShare*min(own, cmp.Or(s.usualSync(), own))) {
		return nil
	}
	did := "entered the step"
	if _, dawdled := s.ready(tardy[0]); dawdled > gap/2 {
		did = "asked for the commit"
	}
	by := fmt.Sprintf("%s %.2f s after the others", did, ready(hosts[len(hosts)-1])-ready(hosts[first-1]))
	weight := float64(lateWeight)
	// A site's ranks wait for each other, so one machine in trouble makes them all late.
	explained := slices.ContainsFunc(machines, func(f Finding) bool { return !f.aside && slices.Contains(subjects(tardy), f.about) })
	if usual := s.usualSync(); explained || (usual > 0 && gap < own-usual) {
		weight = linkWeight - 1
	}
	if own := those(tardy, func(p *part) bool { return p.ForSite.Seconds() < gap/2 }); len(own) > 0 { // the rest only waited for these
		tardy = own
	}
	slices.SortFunc(tardy, func(a, b *part) int { return cmp.Or(cmp.Compare(a.Site, b.Site), cmp.Compare(a.ID, b.ID)) })
	return s.several(Late, subjects(tardy), weight, "the trainer of %s "+by, "the trainers of %s "+by)
}
