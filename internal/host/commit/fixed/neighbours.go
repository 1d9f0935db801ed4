package fixed

import (
	"bytes"
	"slices"
	"time"

	"github.com/braid-net/braid/internal/host/commit"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/panel"
	"github.com/braid-net/braid/internal/proto/wire"
)

// neighbourhood is whom one host of a fixed job talks to, what each has last said, and when it is next due to speak.
type neighbourhood struct {
	cfg      commit.Config
	settings uint64       // cfg.Settings and cfg.Hosts together, above cfg.Codec
	sites    mesh.SiteSet // the job's
	site     int          // this host's position in cfg.Hosts
	delegate bool

	hasJoined bool
	view      view     // the last one entered
	roster    []uint64 // a delegate's: its hosts' incarnations in the view, or nil if one had gone before it began

	// A delegate has locals and remotes, a plain host its head.
	head       *peer
	locals     []*peer // the site's other hosts
	remotes    []*peer // by position; nil at this site's
	neighbours []*peer
	byHost     map[mesh.Host]*peer

	outbox
	now   time.Time
	alarm time.Time // the earliest moment that anything waits for
}

// localRepeat is commit.WideRepeat within a site. A LAN rarely loses, and has many hosts.
const localRepeat = 100 * time.Millisecond

// peer is a neighbour: one to whom this member repeats its state.
type peer struct {
	host  mesh.Host
	local bool
	index int // in locals or remotes

	commit.Origin
	state  *message // its latest, or nil if that was not written for this member
	failed bool
	closed uint64 // the last view that it has said so of: see closing.go
	heard  time.Time
}

// outbox holds what sending needs between calls.
type outbox struct {
	sequence      uint64
	wide, local   []byte // the reports last sent to other sites and within this one
	scratch, wire []byte
	pleaded       time.Time // when it last turned to hosts that are not neighbours
	pleas         int
}

func (n *neighbourhood) addPeer(h mesh.Host, index int) *peer {
	p := &peer{host: h, local: h.Site == n.cfg.Self.Site, index: index, heard: n.now}
	n.neighbours, n.byHost[h] = append(n.neighbours, p), p
	return p
}

func (n *neighbourhood) quiet(p *peer) bool { return n.reachedOrWakeAt(p.heard.Add(n.cfg.QuietTime())) }

// plead asks other sites for outcomes, now and then, where the usual way to them is silent. Besides
// their delegates it asks each other host in turn, if the step is open: that may be the only one whose endpoint still runs.
func (n *neighbourhood) plead(report []byte, opened bool) {
	if !n.reachedOrWakeAt(n.pleaded.Add(n.cfg.Heartbeat())) {
		return
	}
	n.pleaded = n.now
	n.pleas++
	for i, hosts := range n.cfg.Hosts {
		if i == n.site || (n.delegate && !n.quiet(n.remotes[i])) {
			continue
		}
		if !n.delegate {
			n.send(hosts[0], envelope{}, report, nil)
		}
		if len(hosts) > 1 && opened {
			n.send(commit.InTurn(hosts[1:], n.pleas), envelope{}, report, nil)
		}
	}
}

// revise encodes r into last, and reports whether that changed it.
func (n *neighbourhood) revise(last *[]byte, r *report) bool {
	r.ViewNews = n.cfg.Told(r.ViewNews)
	n.scratch = r.append(n.scratch[:0])
	if bytes.Equal(n.scratch, *last) {
		return false
	}
	*last, n.scratch = n.scratch, *last
	return true
}

// claimTurn reports whether p is to be sent a message now, and if so notes it as sent.
func (n *neighbourhood) claimTurn(p *peer, changed, pending bool, repeat time.Duration) bool {
	interval := n.cfg.Heartbeat()
	if pending && !n.quiet(p) {
		interval = min(interval, repeat)
	}
	if !changed && !p.Sent.IsZero() && !n.reachedOrWakeAt(p.Sent.Add(interval)) {
		return false
	}
	p.Sent = n.now
	n.wakeAt(n.now.Add(interval))
	return true
}

func (n *neighbourhood) send(to mesh.Host, e envelope, report []byte, whole *panel.View) {
	n.sequence++
	e.kind, e.settings, e.incarnation = commit.KindMessage, n.settings, n.cfg.Incarnation
	e.generation, e.sequence, e.joined = n.cfg.Generation, n.sequence, n.hasJoined
	n.wire = commit.AppendView(append(wire.Append(n.wire[:0], e), report...), whole)
	n.cfg.Post(to, n.wire, e.awaited)
}

func (n *neighbourhood) rosterHash() uint64 {
	var h uint64
	for _, p := range n.locals {
		h = commit.Mix(h, p.Incarnation)
	}
	return h
}

// enrolled reports whether one of a delegate's hosts is still the incarnation
// that its view names.
func (n *neighbourhood) enrolled(p *peer) bool {
	return n.roster != nil && n.roster[p.index] == p.Incarnation
}

// gone returns the positions whose delegates in v are known to have restarted.
func (n *neighbourhood) gone(v view) mesh.SiteSet {
	var set mesh.SiteSet
	for i, p := range n.remotes {
		// One that was in the view has heard the seated incarnation, so any other is later. A
		// newcomer can be sure of that only of one that has heard the newcomer.
		if (p == nil && v.entries[i].delegate != n.cfg.Incarnation) ||
			(p != nil && v.entries[i].delegate != p.Incarnation && (n.hasJoined || p.state != nil)) {
			set = set.With(mesh.Site(i))
		}
	}
	return set
}

// audible returns the positions of the view's delegates heard lately, and this one's.
func (n *neighbourhood) audible() mesh.SiteSet {
	var set mesh.SiteSet
	for i, p := range n.remotes {
		if p == nil || !n.quiet(p) {
			set = set.With(mesh.Site(i))
		}
	}
	return set &^ n.gone(n.view)
}

// quorumLost reports whether so many delegates have gone that not even half are left.
func (n *neighbourhood) quorumLost(gone mesh.SiteSet) bool { return 2*gone.Len() > len(n.cfg.Hosts) }

func (n *neighbourhood) position(site mesh.Site) int { return (n.sites & (1<<site - 1)).Len() }

// hearsMost reports whether most sites can talk, restarted or not. Otherwise the rest may be deciding, with another reason.
func (n *neighbourhood) hearsMost() bool {
	talking := slices.DeleteFunc(slices.Clone(n.remotes), func(p *peer) bool { return p != nil && n.quiet(p) })
	return 2*len(talking) > len(n.remotes)
}

// informants returns the first host of each site.
func (n *neighbourhood) informants() (hosts []mesh.Host) {
	for _, site := range n.cfg.Hosts {
		hosts = append(hosts, site[0])
	}
	return hosts
}

// reachedOrWakeAt reports whether t has come, and if not sees that Tick is due by then.
// So whoever asks about a timeout is ticked when the answer changes, and no list of timers can go stale.
func (n *neighbourhood) reachedOrWakeAt(t time.Time) bool {
	n.wakeAt(t)
	return !n.now.Before(t)
}

func (n *neighbourhood) wakeAt(t time.Time) {
	if t.After(n.now) && t.Before(n.alarm) {
		n.alarm = t
	}
}
