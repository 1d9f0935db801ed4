package why

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/trace"
)

const (
	// A machine stands out if it was held up for leastShare of the step, and standOut times as long as most of its kind.
	leastShare = 0.2
	standOut   = 2.5
	// A machine with no more than leastIdle of its processors to spare has none.
	leastIdle = 0.1
	// The last hosts are those that held their results in the last tailShare of the time that this took.
	tailShare = 0.15
)

// standsOut takes shares of the step's time.
func (s *step) standsOut(share, usual float64) bool {
	return share >= max(leastShare, standOut*usual) && share*s.sync() >= leastDelay
}

func counted(parts []*part) []*part { return those(parts, func(p *part) bool { return p.counted }) }

func accused(findings []Finding, node mesh.Subject) bool {
	return slices.ContainsFunc(findings, func(f Finding) bool { return f.about == node })
}

// stalledShare returns the share of the time in which a node could not run. Only a timer that is due shows that, and a node that
// waits for others sets few. So, given enough of them, each stands for no more than the time between a busy node's.
func stalledShare(n *trace.Node) float64 {
	const busyTick, enough = 0.010, 10
	watched := n[trace.Elapsed]
	if n[trace.Ticks] >= enough {
		watched = min(watched, n[trace.Stalled]+busyTick*n[trace.Ticks])
	}
	return min(n[trace.Stalled]/max(watched, busyTick), 1)
}

// starved finds the machines that were short of processor time, while most of their kind were not.
func (s *step) starved() (findings []Finding) {
	stalled := func(p *part) float64 { return stalledShare(&p.sync.Node) }
	idle := func(p *part) float64 {
		return p.sync.Machine.Share(trace.IdleCPU) + p.sync.Machine.Share(trace.DiskCPU)
	}
	measured := func(p *part) bool { return p.sync.Machine.Measured() }
	for _, kind := range [][]*part{counted(s.hosts), counted(s.relays)} {
		usualStall, usualIdle := typical(each(kind, stalled)), typical(each(those(kind, measured), idle))
		for _, p := range kind {
			full := measured(p) && idle(p) <= leastIdle && usualIdle >= standOut*leastIdle && s.sync() >= 2*leastDelay
			if !full && !s.standsOut(stalled(p), usualStall) {
				continue
			}
			m := &p.sync.Machine
			text := fmt.Sprintf("was short of processor time: it was kept from running for %.0f%% of the step", 100*stalled(p))
			if full {
				text = fmt.Sprintf("had no processor to spare: %.0f%% idle, against %.0f%% for most; Braid had %.0f%%, other programs %.0f%%, and %.0f%% was stolen",
					100*idle(p), 100*usualIdle, 100*m.Share(trace.OwnCPU), 100*m.Share(trace.OtherCPU), 100*m.Share(trace.StolenCPU))
			}
			findings = append(findings, s.foundMachine(Starved, p, processorWeight, max(stalled(p), m.Share(trace.StolenCPU)), text))
		}
	}
	return findings
}

// foundMachine takes how bad the trouble is, from 0 to 1. Of several hosts, the one whose groups finished last comes first.
func (s *step) foundMachine(kind Kind, p *part, weight, bad float64, text string) Finding {
	f := s.found(kind, p.Subject, weight+bad/2, "%s", text)
	if p.Role == mesh.HostRole {
		behind, decides := s.behindLast(p), s.decides(p)
		f.aside = behind > tailShare && !decides
		f.weight += max(1-behind/tailShare, 0)
	} else {
		f.aside = !s.slower() && s.bypassed(p)
	}
	return f
}

// bypassed reports whether a relay carried next to nothing of what its site's did.
func (s *step) bypassed(relay *part) bool {
	siblings := those(s.relays, func(p *part) bool { return p.Site == relay.Site })
	sent := func(p *part) float64 { return p.sync.Node[trace.SentBytes] }
	return sent(relay) < mean(each(siblings, sent))/20
}

// behindLast returns how long before the last of all the host's groups were finished, as a share of the time that this took.
// The hosts of a group wait for each other, so a slow one may itself finish early.
func (s *step) behindLast(host *part) float64 {
	var own, all float64
	for _, p := range s.hosts {
		held := s.since(p, p.Voted)
		all = max(all, held)
		if p == host || slices.ContainsFunc(p.Groups, func(g uint32) bool { return slices.Contains(host.Groups, g) }) {
			own = max(own, held)
		}
	}
	if all == 0 {
		return 0
	}
	return 1 - own/all
}

// decides reports whether the host votes for its site, in a step that spent a third of its time on the decision.
func (s *step) decides(host *part) bool {
	var voted float64
	for _, p := range s.hosts {
		if p.Site == host.Site && p.ID < host.ID {
			return false
		}
		voted = max(voted, s.since(p, p.Voted))
	}
	return voted < s.sync()*2/3
}

// connection is one from a host or a relay to a relay of its site.
type connection struct {
	from   *part
	to     mesh.Subject
	backed float64 // the share of the step for which it was backed up
}

// connections returns a node's. That chunks were slow to reach a host is known, but not from which relay: the one that had most trouble stands in.
func (s *step) connections(p *part) (all []connection) {
	var outbound float64
	for id, port := range p.sync.Ports {
		backed := p.sync.Node.Per(port[trace.Backlog])
		all, outbound = append(all, connection{p, mesh.RelaySubject(p.Site, uint8(id)), backed}), max(outbound, backed)
	}
	relays := those(s.relays, func(r *part) bool { return r.Site == p.Site })
	if lagged := p.sync.Node.Mean(trace.Lagging); lagged > 2*outbound && len(relays) > 0 {
		slices.SortStableFunc(relays, func(a, b *part) int {
			return cmp.Compare(b.sync.Node.Mean(trace.Backed), a.sync.Node.Mean(trace.Backed))
		})
		all = append(all, connection{p, relays[0].Subject, lagged})
	}
	return all
}

// slowNetworks finds the machines whose own networks held them back. A connection that is backed up has two ends, so
// the one at which most meet is accused first, and explains those. So do the machines that are known to be in trouble.
func (s *step) slowNetworks(links []*link, known []Finding) (findings []Finding) {
	var all []connection
	var worst []float64
	for _, p := range counted(slices.Concat(s.hosts, s.relays)) {
		most := 0.0
		for _, c := range s.connections(p) {
			most = max(most, c.backed)
			if c.backed > 0 && !accused(known, p.Subject) && !accused(known, c.to) {
				all = append(all, c)
			}
		}
		if p.Role == mesh.HostRole {
			worst = append(worst, most)
		}
	}
	usual := quantile(worst, 0.25) // a slow relay holds up all the hosts of its site
	for len(findings) < maxFindings && slices.ContainsFunc(all, func(c connection) bool { return s.standsOut(c.backed, usual) }) {
		p, ends := s.busiestEnd(all, links)
		all = those(all, func(c connection) bool { return c.from != p && c.to != p.Subject })
		if backed := slices.Max(ends); s.standsOut(backed, usual) {
			text := fmt.Sprintf("had a slow network: its connections within the site were backed up for %.0f%% of the step", 100*backed)
			findings = append(findings, s.foundMachine(Slow, p, networkWeight, backed, text))
		}
	}
	return findings
}

// busiestEnd returns the machine whose connections were backed up longest in all, and for how long each was.
// Between a host and a relay that have no others backed up, the relay is at fault only if its site's links suffered too, and it had no other host.
func (s *step) busiestEnd(all []connection, links []*link) (end *part, backed []float64) {
	sums, lists := map[mesh.Subject]float64{}, map[mesh.Subject][]float64{}
	for _, c := range all {
		for _, n := range []mesh.Subject{c.from.Subject, c.to} {
			sums[n], lists[n] = sums[n]+c.backed, append(lists[n], c.backed)
		}
	}
	var most float64
	for _, p := range slices.Concat(s.hosts, s.relays) {
		sum := sums[p.Subject]
		if sum > 0 && p.Role == mesh.RelayRole {
			const edge = 1.25
			sum /= edge
			if !s.hasSeveralHosts(p.Site) && suffered(links, p.Site) {
				sum *= edge * edge
			}
		}
		if sum > most {
			end, most = p, sum
		}
	}
	return end, lists[end.Subject]
}

func (s *step) hasSeveralHosts(site mesh.Site) bool {
	return len(those(s.hosts, func(p *part) bool { return p.Site == site })) > 1
}

// missedRelays finds those that their hosts lost in the step.
func (s *step) missedRelays(known []Finding) (findings []Finding) {
	var relays []mesh.Subject
	longest := map[mesh.Subject]float64{}
	for _, p := range counted(s.hosts) {
		for id, port := range p.sync.Ports {
			relay := mesh.RelaySubject(p.Site, uint8(id))
			if port[trace.Silent] > 0 && longest[relay] == 0 {
				relays = append(relays, relay)
			}
			longest[relay] = max(longest[relay], p.sync.Node.Per(port[trace.Silent]))
		}
	}
	for _, relay := range relays {
		if missed := longest[relay]; missed*s.sync() >= leastDelay && !accused(known, relay) {
			f := s.found(Silent, relay, linkWeight+1.5+missed/4, "did not answer its hosts for %.0f%% of the step", 100*missed)
			f.aside = !s.slower()
			findings = append(findings, f)
		}
	}
	return findings
}
