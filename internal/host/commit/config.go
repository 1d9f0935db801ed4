package commit

import (
	"slices"
	"time"

	"github.com/braid-net/braid/internal/host/naming"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/panel"
)

// Config describes one host's part in one job.
type Config struct {
	Self        mesh.Host
	Hosts       [][]mesh.Host // by site, ascending; Hosts[i][0] is the site's delegate
	Settings    uint64        // a hash of the job's configuration, which all members must share
	Codec       uint8         // likewise, and apart so that the error can name it
	Incarnation uint64        // random, for each Member
	Secret      Secret        // likewise, and nobody can guess it: see secret.go
	Generation  uint64        // greater for each Member of this job that one process makes
	Patience    time.Duration // an open step aborts when a host has been silent this long

	// Send may lose, reorder and duplicate messages. It borrows msg, and must
	// not call the Member.
	Send func(to mesh.Host, msg []byte)
	// Hasten, if set, is Send for news that a step waits for. It may spend more to arrive sooner.
	Hasten func(to mesh.Host, msg []byte)
	// Ask sends a question to a site's relays, with no promise. Their answers go to Answered.
	Ask     func(to mesh.Site, q panel.Question)
	Process uint32 // names this host's process to them
	Cluster Cluster
	Paused  time.Duration // see naming.Config
	// Reading, if set, is shared with the host's earlier Members of this job, so that a Join which is tried again need not begin it anew.
	Reading *Reading
	// OtherKind reads a message of the other kind of job: it is elastic.Glance in a fixed job, and fixed.Glance in an elastic one.
	OtherKind func(msg []byte) (Glimpse, bool)

	Elastic bool   // elastic.New sets it
	runs    uint64 // that it has taken up
}

// Cluster is what a host knows of its surroundings.
type Cluster interface {
	naming.Cluster
	// Attached reports whether any of its site's relays is in touch with this host.
	Attached() bool
	// Reaches reports whether there is a path to a site.
	Reaches(mesh.Site) bool
	// Vacant reports whether a host has no process, and its relays have seen one end.
	Vacant(time.Time, mesh.Host) bool
	// Away reports whether a host is out of touch, and not Vacant: it may be paused, cut off or dead.
	Away(time.Time, mesh.Host) bool
	// Heard returns when anything last came from a host.
	Heard(mesh.Host) time.Time
	// SiteName returns a site's, for errors.
	SiteName(mesh.Site) string
}

// Post sends a message, in haste if a step waits for it.
func (c *Config) Post(to mesh.Host, msg []byte, awaited bool) {
	if awaited && c.Hasten != nil {
		c.Hasten(to, msg)
	} else {
		c.Send(to, msg)
	}
}

// Position returns this site's in Hosts.
func (c *Config) Position() int {
	site := slices.IndexFunc(c.Hosts, func(hosts []mesh.Host) bool { return slices.Contains(hosts, c.Self) })
	if site < 0 {
		panic("commit: this host is not one of the job's")
	}
	return site
}

// Given reports whether a host is among Hosts.
func (c *Config) Given(h mesh.Host) bool {
	return slices.ContainsFunc(c.Hosts, func(hosts []mesh.Host) bool { return slices.Contains(hosts, h) })
}

// Heartbeat and QuietTime shrink to fit a short Patience.
func (c *Config) Heartbeat() time.Duration {
	return max(min(IdleRepeat, c.Patience/8), time.Millisecond)
}
func (c *Config) QuietTime() time.Duration { return min(QuietAfter, c.Patience/2) }

// Every change is sent at once. These only repair loss and show signs of life,
// and all shrink to fit a short Patience.
const (
	WideRepeat = 50 * time.Millisecond // between delegates, while something is pending
	IdleRepeat = 500 * time.Millisecond
	QuietAfter = 3 * IdleRepeat // without a word, a peer is no longer relied on

	// AwayTime is how long a host may be paused, or out of touch with relays, before the time that it has given others counts for nothing.
	// It outlasts a relay's restart, and most pauses.
	AwayTime = 10 * time.Second
	// Handover is how long a newcomer bears with an earlier member whose settings
	// differ: it may belong to a job of the same name that is just closing.
	Handover = 5 * time.Second
)

// Later returns the later of two times.
func Later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

// FirstTime sets a time, unless it has been, and returns it.
func FirstTime(t *time.Time, now time.Time) time.Time {
	if t.IsZero() {
		*t = now
	}
	return *t
}

// RenewAskers has later questions come from other askers, so that no answer to an earlier one passes for theirs.
func (c *Config) RenewAskers() { c.runs++ }

// Naming returns what this host asks relays with, in one role.
func (c *Config) Naming(role uint64) naming.Config {
	self := panel.Process{Host: c.Self, ID: c.Process}
	return naming.Config{Self: self, Elastic: c.Elastic, Asker: Mix(Mix(c.Incarnation, role), c.runs), Ask: c.Ask, Cluster: c.Cluster, Paused: c.Paused}
}

// The roles in which a host asks its questions.
const (
	AsFounder = iota
	asKeeper
	AsProposer
	asMover
	asNoter
	AsWatcher
)
