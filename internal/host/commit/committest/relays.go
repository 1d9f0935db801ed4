package committest

import (
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/panel"
)

// Relays is a Cluster with two at each site, which answer at once.
type Relays struct {
	rand       *rand.Rand
	HostCounts []int                                       // by site, if a test needs founders to look at other sites
	Failed     bool                                        // some relay has stopped or restarted
	Ignored    panel.Verb                                  // none answers it
	Lie        func(panel.Question, *panel.Answer)         // if set, it may change each answer
	Misses     func(mesh.Site, uint8, panel.Question) bool // if set, it says which questions a relay does not get
	At         [mesh.MaxSites][2]relay
}

type relay struct {
	*panel.Acceptor // nil while it is down
	Disk            panel.Memory
	notes           map[panel.RunID]panel.Note
}

func NewRelays(seed uint64) *Relays {
	r := &Relays{rand: rand.New(rand.NewPCG(seed, 2))}
	for site := range mesh.Site(mesh.MaxSites) {
		r.Start(site, 0)
		r.Start(site, 1)
	}
	r.Failed = false
	return r
}

func (r *Relays) Start(site mesh.Site, id uint8) {
	r.At[site][id].Acceptor = panel.NewAcceptor(site, id, &r.At[site][id].Disk, r.rand)
	r.At[site][id].notes, r.Failed = map[panel.RunID]panel.Note{}, true
}

func (r *Relays) Stop(site mesh.Site, id uint8) { r.At[site][id].Acceptor, r.Failed = nil, true }

func (r *Relays) Wipe(site mesh.Site, id uint8) {
	r.At[site][id].Disk = panel.Memory{}
	r.Start(site, id)
}

func (r *Relays) Answer(site mesh.Site, q panel.Question) (answers []panel.Answer) {
	for id, relay := range r.At[site] {
		if relay.Acceptor != nil && q.Verb != r.Ignored && q.IsFor(uint8(id)) && (r.Misses == nil || !r.Misses(site, uint8(id), q)) {
			a := relay.Answer(q)
			a.Note = relay.notes[q.Run]
			a.Note.Merge(q.Note)
			answers, relay.notes[q.Run] = append(answers, a), a.Note
			if r.Lie != nil {
				r.Lie(q, &answers[len(answers)-1])
			}
		}
	}
	return answers
}

func (r *Relays) Hosts() []int                 { return r.HostCounts }
func (*Relays) RelaysOf(mesh.Site) []uint8     { return []uint8{0, 1} }
func (*Relays) Revisions() (_, _ uint32)       { return 0, 0 }
func (*Relays) RelaysRevision() uint32         { return 0 }
func (*Relays) RelaysOutdated() bool           { return false }
func (*Relays) RelaysUp(mesh.Site) []uint8     { return nil }
func (*Relays) Attached() bool                 { return true }
func (*Relays) Reaches(mesh.Site) bool         { return true }
func (*Relays) SiteName(site mesh.Site) string { return fmt.Sprint("site", site) }

func (*Relays) Vacant(time.Time, mesh.Host) bool           { return false }
func (*Relays) Away(time.Time, mesh.Host) bool             { return false }
func (*Relays) Heard(mesh.Host) time.Time                  { return time.Time{} }
func (*Relays) PollGap(time.Time, mesh.Site) time.Duration { return 0 }

// A note would hold up the commit too, so these let notes through.
func MissesChecks(_ mesh.Site, _ uint8, q panel.Question) bool {
	return q.Verb == panel.Check && q.Note.View == 0
}
