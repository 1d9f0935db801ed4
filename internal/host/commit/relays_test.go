package commit

import (
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/panel"
)

// relays is a Cluster with two at each site, which answer at once.
type relays struct {
	rand    *rand.Rand
	hosts   []int                                       // by site, if a test needs founders to look at other sites
	failed  bool                                        // some relay has stopped or restarted
	ignored panel.Verb                                  // none answers it
	lie     func(panel.Question, *panel.Answer)         // if set, it may change each answer
	misses  func(mesh.Site, uint8, panel.Question) bool // if set, it says which questions a relay does not get
	at      [mesh.MaxSites][2]relay
}

type relay struct {
	*panel.Acceptor // nil while it is down
	disk            panel.Memory
	notes           map[panel.RunID]panel.Note
}

func newRelays(seed uint64) *relays {
	r := &relays{rand: rand.New(rand.NewPCG(seed, 2))}
	for site := range mesh.Site(mesh.MaxSites) {
		r.start(site, 0)
		r.start(site, 1)
	}
	r.failed = false
	return r
}

func (r *relays) start(site mesh.Site, id uint8) {
	r.at[site][id].Acceptor = panel.NewAcceptor(site, id, &r.at[site][id].disk, r.rand)
	r.at[site][id].notes, r.failed = map[panel.RunID]panel.Note{}, true
}

func (r *relays) stop(site mesh.Site, id uint8) { r.at[site][id].Acceptor, r.failed = nil, true }

func (r *relays) wipe(site mesh.Site, id uint8) {
	r.at[site][id].disk = panel.Memory{}
	r.start(site, id)
}

func (r *relays) answer(site mesh.Site, q panel.Question) (answers []panel.Answer) {
	for id, relay := range r.at[site] {
		if relay.Acceptor != nil && q.Verb != r.ignored && q.IsFor(uint8(id)) && (r.misses == nil || !r.misses(site, uint8(id), q)) {
			a := relay.Answer(q)
			a.Note = relay.notes[q.Run]
			a.Note.Merge(q.Note)
			answers, relay.notes[q.Run] = append(answers, a), a.Note
			if r.lie != nil {
				r.lie(q, &answers[len(answers)-1])
			}
		}
	}
	return answers
}

func (r *relays) Hosts() []int                 { return r.hosts }
func (*relays) RelaysOf(mesh.Site) []uint8     { return []uint8{0, 1} }
func (*relays) Revisions() (_, _ uint32)       { return 0, 0 }
func (*relays) RelaysRevision() uint32         { return 0 }
func (*relays) RelaysOutdated() bool           { return false }
func (*relays) RelaysUp(mesh.Site) []uint8     { return nil }
func (*relays) Attached() bool                 { return true }
func (*relays) Reaches(mesh.Site) bool         { return true }
func (*relays) SiteName(site mesh.Site) string { return fmt.Sprint("site", site) }

func (*relays) PollGap(time.Time, mesh.Site) time.Duration { return 0 }
