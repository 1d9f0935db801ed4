package naming

import (
	"bytes"
	"slices"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/panel"
)

// findings has the latest that any relay has said of each run.
type findings map[panel.RunID]panel.Record

func (f findings) add(r panel.Record) {
	old, known := f[r.Run]
	gone, standing := mesh.Merge(slices.Clip(old.Gone), r.Gone, len(old.Gone)+len(r.Gone)), max(old.Standing, r.Standing)
	if known && (old.View.Stamp().After(r.View.Stamp()) || (old.View.Number == r.View.Number && old.Accepted.After(r.Accepted)) || r.Standing.Finished()) {
		r = old
	}
	r.Gone, r.Standing = gone, standing
	f[r.Run] = r
}

// survey asks relays for the unfinished runs of a name, with panel.Look or panel.Claim, and turns the pages of their answers.
type survey struct {
	asker
	// vouched means that a relay which has caught up with the founders' sites has answered a claim. Its siblings then need only store that.
	vouched  bool
	verb     panel.Verb
	run      panel.RunID
	view     panel.View
	pages    map[uint64]panel.RunID // where each question began that did not at the first run
	read     map[relay]panel.RunID  // how far each relay's answers have come
	complete attendance
}

func newSurvey(cfg *Config, id uint64, verb panel.Verb, run panel.RunID, view panel.View) *survey {
	return &survey{asker{cfg: cfg, id: id}, false, verb, run, view, map[uint64]panel.RunID{}, map[relay]panel.RunID{}, attendance{}}
}

// tick reports whether it has asked.
func (s *survey) tick(now time.Time, sites mesh.SiteSet, gap time.Duration) bool {
	due := s.round(now, gap)
	if due {
		s.ask(sites, s.verb, s.run, panel.Question{View: s.view})
	}
	return due
}

// take adds what a relay has found, and reports whether that was all of it.
func (s *survey) take(a *panel.Answer, found findings) bool {
	from := relayOf(a.Voter)
	for _, r := range a.Records {
		if r.View.Number > 0 || s.verb == panel.Claim { // another site's claim may be of one that is about to join these founders
			found.add(r)
		}
	}
	switch {
	case (a.CatchingUp && !s.vouched) || compareRuns(s.pages[a.Number], s.read[from]) > 0:
		return false
	case !a.More || len(a.Records) == 0:
		s.complete.note(&s.asker, a.Voter)
		s.vouched = s.vouched || (s.verb == panel.Claim && from.site == s.cfg.site() && s.view.Sites()&^a.Pulled.With(from.site) == 0)
		return true
	}
	s.read[from] = slices.MaxFunc([]panel.RunID{s.read[from], a.Records[len(a.Records)-1].Run}, compareRuns)
	if _, done := s.complete[from]; !done {
		s.number++
		s.pages[s.number] = s.read[from]
		s.ask(mesh.SetOf(from.site), s.verb, s.run, panel.Question{View: s.view, Relays: []uint8{from.id}, After: s.read[from]})
	}
	return false
}

func compareRuns(a, b panel.RunID) int { return bytes.Compare(a[:], b[:]) }
