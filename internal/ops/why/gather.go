// Package why explains where a step's time went, from the records of package trace.
//
// An Inquiry asks every node over the overlay (poll.go), in three rounds (gather.go): which jobs and steps the hosts have, their
// part in the chosen steps, and then every node's counters over the times that those took. The answers also set their clocks
// beside each other (clock.go). The rest is pure: a Report has the table (report.go), and what is to blame (blame.go, machines.go, links.go).
package why

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/trace"
)

const (
	// DefaultPatience keeps three rounds within 5 s, whoever is silent.
	DefaultPatience = time.Second
	// MaxSteps is how many one inquiry may cover.
	MaxSteps = 100
	// Of a step that hangs, only the last hangWindow is looked at.
	hangWindow = 10 * time.Second
	// historians is how many relays of each site are asked what its links used to carry.
	historians = 2
)

// pasts is how far before a step each window of a link's history begins.
var pasts = []time.Duration{4096 * time.Second, 1024 * time.Second, 256 * time.Second, 64 * time.Second, 16 * time.Second, 4 * time.Second, time.Second, 0}

// Inquiry is one look at a cluster's records. Set its fields, and then call one method.
type Inquiry struct {
	Nodes    []mesh.Subject // every host and relay
	SiteName func(mesh.Site) string
	// Run ticks a poll and gives it frames, until it is done or the asker gives up.
	Run func(*Poll)
	// Patience is how long a node that its site hears may take to answer, beyond the way there and back; 0 for DefaultPatience.
	Patience time.Duration

	nodes []*node
	table mesh.Table
	now   time.Time // when the last answer came
}

// node is what has been heard from one.
type node struct {
	mesh.Subject
	clock clock
	jobs  []trace.Job
}

// Choice is a job and some of its steps.
type Choice struct {
	// Job is a name or its beginning. Of several jobs, one that hangs is chosen, or else the one with the largest steps.
	Job string
	// Steps returns their numbers, given what the hosts have. If it is nil, the step is one that hangs, or else the last large one.
	Steps func(first, last uint64) []uint64
}

// Range is a Choice's Steps from one number to another.
func Range(from, to uint64) func(first, last uint64) []uint64 {
	return func(uint64, uint64) (numbers []uint64) {
		for n := range min(to-from, MaxSteps) + 1 {
			numbers = append(numbers, from+n)
		}
		return numbers
	}
}

// Last is a Choice's Steps that are a job's last n, of at least 1.
func Last(n uint64) func(first, last uint64) []uint64 {
	return func(first, last uint64) []uint64 { return Range(last-min(n-1, last-first), last)(first, last) }
}

// step is all that has been gathered of one.
type step struct {
	job    string
	number uint64
	name   func(mesh.Site) string
	table  mesh.Table // as it is now
	now    time.Time

	hosts   []*part // that have it on record
	relays  []*part
	absent  []*part        // hosts of the job that answer, and lack it
	silent  []mesh.Subject // hosts of the job, and relays
	members mesh.SiteSet

	first, zero, most, end time.Time                             // the first entry; the last; when 90% held their results; the last outcome, or now
	usual                  [mesh.MaxSites][mesh.MaxSites]float64 // what each link used to carry
}

// part is one node's in a step.
type part struct {
	*node
	trace.Step
	job     trace.Job
	counted bool // the sums have come
	// From the first entry to the end, from the last entry until 90% held their results, and from that entry to the end.
	whole, most, sync trace.Sums
	timeline          []trace.Sums
	spans             []trace.Span
}

// ask runs one round. It passes the answers to take, in the order of the questions.
func (q *Inquiry) ask(plan func(add func(*node, trace.Question, func(*trace.Answer)))) {
	var calls []*call
	var takers []func()
	plan(func(n *node, question trace.Question, take func(*trace.Answer)) {
		question.Node = n.Subject
		c := &call{Question: question, expected: n.clock.known()}
		calls, takers = append(calls, c), append(takers, func() {
			if c.answer != nil && n.clock.learn(c) {
				q.now = later(q.now, c.heard)
				take(c.answer)
			}
		})
	})
	poll := newPoll(calls, cmp.Or(q.Patience, DefaultPatience))
	q.Run(poll)
	q.table = poll.table
	for _, take := range takers {
		take()
	}
}

type adder = func(*node, trace.Question, func(*trace.Answer))

func later(a, b time.Time) time.Time {
	if b.After(a) {
		return b
	}
	return a
}

// Explain gathers the chosen steps, and reports on those that are on record.
func (q *Inquiry) Explain(choice Choice) ([]*Report, error) {
	steps, err := q.gather(choice)
	var reports []*Report
	for _, s := range steps {
		reports = append(reports, s.report())
	}
	return reports, err
}

func (q *Inquiry) gather(choice Choice) ([]*step, error) {
	job, err := q.findJob(choice.Job)
	if err != nil {
		return nil, err
	}
	numbers := []uint64{job.Large}
	if choice.Steps != nil {
		numbers = choice.Steps(job.First, job.Last)
	} else if job.Hangs || job.Steps == 1 {
		numbers = []uint64{job.Last}
	}
	if len(numbers) > MaxSteps {
		return nil, fmt.Errorf("ask for at most %d steps at a time", MaxSteps)
	}
	steps := q.fetchSteps(job.Name, numbers)
	if len(steps) == 0 {
		return nil, fmt.Errorf("no host that answers has that step of %s: they have steps %d to %d", quoted(job.Name), job.First, job.Last)
	}
	q.fetchSums(steps)
	return steps, nil
}

func quoted(name string) string { return `"` + mesh.Printable(name) + `"` }

// findJob returns the job, as all its hosts together have it.
func (q *Inquiry) findJob(prefix string) (trace.Job, error) {
	for _, subject := range q.Nodes {
		q.nodes = append(q.nodes, &node{Subject: subject})
	}
	q.ask(func(add adder) {
		for _, n := range q.nodes {
			add(n, trace.Question{List: true}, func(a *trace.Answer) { n.jobs = a.Jobs })
		}
	})
	all := q.mergeJobs()
	jobs := slices.DeleteFunc(slices.Clone(all), func(j merged) bool { return !strings.HasPrefix(j.Name, prefix) })
	if i := slices.IndexFunc(jobs, func(j merged) bool { return j.Name == mesh.Abridge(prefix, mesh.MaxJobName) && j.Steps > 0 }); i >= 0 {
		return jobs[i].Job, nil
	}
	switch {
	case !slices.ContainsFunc(q.nodes, func(n *node) bool { return n.Role == mesh.HostRole && n.clock.known() }):
		return trace.Job{}, errors.New("no host answers, and only hosts keep steps; a host's record ends with its process")
	case len(all) == 0:
		return trace.Job{}, errors.New("no host that answers has a job on record")
	case len(jobs) == 0:
		return trace.Job{}, fmt.Errorf("no host that answers has a job %s on record; they have %s", quoted(prefix), jobNames(all))
	}
	job := chooseJob(jobs)
	if job.Steps == 0 {
		return job, fmt.Errorf("%s has begun no step; braid status says whom it waits for", quoted(job.Name))
	}
	return job, nil
}

// merged is a job at all its hosts.
type merged struct {
	trace.Job
	active time.Time
}

func (q *Inquiry) mergeJobs() (jobs []merged) {
	places := map[string]int{}
	for _, n := range q.nodes {
		for _, j := range n.jobs {
			i, known := places[j.Name]
			if !known {
				i, places[j.Name], jobs = len(jobs), len(jobs), append(jobs, merged{Job: trace.Job{Name: j.Name}})
			}
			if j.Steps > 0 {
				jobs[i].add(j, n.clock.ours(j.Active))
			}
		}
	}
	return jobs
}

// add believes a host that is still in the job before one that has closed it, and then the one that was at work last.
// That may be one that learnt an outcome late, so a step that hangs is taken from any.
func (m *merged) add(j trace.Job, active time.Time) {
	old := m.Job
	newer := old.Steps == 0 || cmp.Or(cmp.Compare(trace.Level(j.Joined), trace.Level(old.Joined)), active.Compare(m.active)) > 0
	if newer {
		m.Job, m.active = j, active
	}
	if old.Steps > 0 && old.Joined == j.Joined {
		m.First, m.Hangs = min(old.First, j.First), old.Hangs || j.Hangs
		if j.Joined {
			m.Last = max(old.Last, j.Last)
		}
	}
}

// chooseJob prefers one that hangs, then one that is open, then one that has been at work lately, and of those the one with the largest steps.
func chooseJob(jobs []merged) trace.Job {
	const lately = 5 * time.Minute
	latest := slices.MaxFunc(jobs, func(a, b merged) int { return a.active.Compare(b.active) }).active
	rank := func(j merged) []float64 {
		return []float64{trace.Level(j.Steps > 0), trace.Level(j.Hangs), trace.Level(j.Joined),
			trace.Level(latest.Sub(j.active) < lately), float64(j.LargeBytes), -latest.Sub(j.active).Seconds()}
	}
	return slices.MaxFunc(jobs, func(a, b merged) int { return slices.Compare(rank(a), rank(b)) }).Job
}

func jobNames(jobs []merged) string {
	var names []string
	for _, j := range jobs {
		names = append(names, quoted(j.Name))
	}
	return some(names, 8)
}

// some lists the first few of many names.
func some(names []string, most int) string {
	if len(names) > most {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:most], ", "), len(names)-most)
	}
	return strings.Join(names, ", ")
}

// fetchSteps also asks the relays for their clocks again, since the next round's windows are on those.
func (q *Inquiry) fetchSteps(job string, numbers []uint64) []*step {
	var steps []*step
	for _, number := range numbers {
		steps = append(steps, &step{job: job, number: number, name: q.SiteName, table: q.table})
	}
	q.ask(func(add adder) {
		for _, n := range q.nodes {
			i := slices.IndexFunc(n.jobs, func(j trace.Job) bool { return j.Name == job })
			if n.Role == mesh.RelayRole && n.clock.known() {
				add(n, trace.Question{}, func(*trace.Answer) {})
			}
			for _, s := range steps {
				if n.Role != mesh.HostRole || !n.clock.known() {
					break
				}
				p := &part{node: n}
				if i < 0 {
					s.absent = append(s.absent, p)
					continue
				}
				p.job = n.jobs[i]
				add(n, trace.Question{Job: job, Steps: []uint64{s.number}}, func(a *trace.Answer) {
					if len(a.Steps) == 0 {
						s.absent = append(s.absent, p)
					} else {
						p.Step, s.hosts = a.Steps[0], append(s.hosts, p)
					}
				})
			}
		}
	})
	steps = slices.DeleteFunc(steps, func(s *step) bool { return len(s.hosts) == 0 })
	for _, s := range steps {
		s.now = q.now
		s.callRoll(q.nodes)
		s.setTimes()
	}
	return steps
}

// callRoll finds which hosts the step had. An earlier run of the same name may have had others, so the latest record of each site decides.
func (s *step) callRoll(nodes []*node) {
	// A site that replays a step was not in it, and does so long after.
	if slices.ContainsFunc(s.hosts, func(p *part) bool { return p.Outcome == trace.Committed }) {
		s.hosts = slices.DeleteFunc(s.hosts, func(p *part) bool { return p.Outcome == trace.Replayed || p.Outcome == trace.Excluded })
	}
	var latest [mesh.MaxSites]*part
	byBeginning := func(a, b *part) int { return a.at(a.Began).Compare(b.at(b.Began)) }
	for _, p := range s.hosts {
		if latest[p.Site] == nil || byBeginning(p, latest[p.Site]) > 0 {
			latest[p.Site] = p
		}
	}
	last := slices.MaxFunc(s.hosts, byBeginning)
	s.members = last.Members.With(last.Site)
	stranger := func(n *node) bool {
		if roster := latest[n.Site]; roster != nil && !roster.Hosts.Has(n.ID) && roster.node != n {
			return true
		}
		return !s.members.Has(n.Site)
	}
	s.hosts = slices.DeleteFunc(s.hosts, func(p *part) bool { return stranger(p.node) })
	s.absent = slices.DeleteFunc(s.absent, func(p *part) bool { return stranger(p.node) || (latest[p.Site] == nil && p.job.Name == "") })
	heard := map[*node]bool{}
	for _, p := range slices.Concat(s.hosts, s.absent) {
		heard[p.node] = true
	}
	for _, n := range nodes {
		inJob := slices.ContainsFunc(n.jobs, func(j trace.Job) bool { return j.Name == s.job })
		switch {
		case n.Role == mesh.RelayRole && n.clock.known():
			s.relays = append(s.relays, &part{node: n})
		case n.Role == mesh.RelayRole, !heard[n] && !stranger(n) && (inJob || !n.clock.known()):
			s.silent = append(s.silent, n.Subject)
		}
	}
}

// at returns one of the node's times on the asker's clock.
func (p *part) at(t time.Duration) time.Time { return p.clock.ours(t) }

// open reports whether the step has yet to end at some host that has begun it.
func (s *step) open() bool {
	return slices.ContainsFunc(s.hosts, func(p *part) bool { return p.Outcome == trace.Open })
}

func (s *step) setTimes() {
	s.first = s.hosts[0].at(s.hosts[0].Entered)
	var held []float64
	for _, p := range s.hosts {
		entered := p.at(p.Entered)
		s.zero, s.end = later(s.zero, entered), later(s.end, p.at(p.Ended))
		if entered.Before(s.first) {
			s.first = entered
		}
	}
	if s.open() {
		s.end = s.now
	}
	for _, p := range s.hosts {
		held = append(held, s.since(p, p.Held))
	}
	s.most = s.zero.Add(duration(quantile(held, 0.9)))
}

// since returns the seconds from the last entry to one of a host's times, or to the end if that has not come.
func (s *step) since(p *part, t time.Duration) float64 {
	if t == 0 {
		return s.end.Sub(s.zero).Seconds()
	}
	return p.at(t).Sub(s.zero).Seconds()
}

func (q *Inquiry) fetchSums(steps []*step) {
	q.ask(func(add adder) {
		for _, s := range steps {
			from := s.zero
			if s.open() {
				from = later(from, s.end.Add(-hangWindow))
			}
			for _, p := range slices.Concat(s.hosts, s.relays) {
				windows := []trace.Window{p.window(s.first, s.end), p.window(s.zero, s.most), p.window(from, s.end)}
				add(p.node, trace.Question{Windows: windows}, func(a *trace.Answer) {
					p.counted, p.whole, p.most, p.sync = true, a.Sums[0], a.Sums[1], a.Sums[2]
				})
			}
			s.askHistory(add)
		}
	})
	for _, s := range steps {
		s.now = q.now
		for _, p := range slices.Concat(s.hosts, s.relays) {
			if !p.counted {
				s.silent = append(s.silent, p.Subject)
			}
		}
		s.setTimes() // the clocks are better known now
	}
}

func (p *part) window(from, to time.Time) trace.Window {
	return trace.Window{From: p.clock.theirs(from), To: p.clock.theirs(to)}
}

// askHistory finds the most that each link has carried for a while, before the step.
func (s *step) askHistory(add adder) {
	var asked [mesh.MaxSites]int
	for _, p := range s.relays {
		asked[p.Site]++
		if asked[p.Site] > historians {
			continue
		}
		var windows []trace.Window
		for i := range pasts[1:] {
			windows = append(windows, p.window(s.first.Add(-pasts[i]), s.first.Add(-pasts[i+1])))
		}
		add(p.node, trace.Question{Windows: windows}, func(a *trace.Answer) {
			for _, sums := range a.Sums {
				for to, lane := range sums.Lanes {
					s.usual[p.Site][to] = max(s.usual[p.Site][to], sums.Node.Per(lane[trace.Capacity]))
				}
			}
		})
	}
}
