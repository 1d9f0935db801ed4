package stage

import (
	"testing"
	"time"

	"github.com/braid-net/braid/internal/proto/diagnosis"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/panel"
)

// Relays show the hosts their own view as the next one. The run's secret must outlast every process that founded it.
func TestNoHostEntersAViewThatARelayHasForged(t *testing.T) {
	t.Parallel()
	for minSites := range 2 {
		Perform(t, 3, 1, func(s *Stage) {
			cfg := elasticAt("abc", minSites)
			var stored, proposed panel.View
			s.eachRelay(0, nil, func(*stagedRelay) {
				notes := 0
				s.forge = func(q panel.Question, a *panel.Answer) {
					spoilsNote := q.Note.View != 0 && a.Voter.Site == 1 && a.Voter.Relay == 0
					if spoilsNote { // but for every third: a commit of two sites needs it
						notes++
						spoilsNote = notes%3 != 0
					}
					switch {
					case q.Verb == panel.Store:
						stored = q.View
					case q.Verb == panel.Accept:
						proposed = q.Successor
					case q.Verb == panel.Check && q.Number%3 == 0 && (q.Note.View == 0 || spoilsNote):
						forged := []panel.View{stored, proposed}[q.Number%2]
						forged.Number = q.Stamp.View + 1
						a.Records = []panel.Record{{Run: q.Run, View: forged}}
					case q.Verb == panel.Prepare && q.Number%3 != 0 && a.Voter.Site == 1:
						forged := q.View
						forged.Number++
						a.Records = []panel.Record{{Run: q.Run, View: q.View, Accepted: q.Ballot, Successor: forged}}
					}
				}
			})
			pupils := s.trainAll(cfg)
			for i, p := range pupils {
				s.crash(p)
				pupils[i] = s.train(p.Core.Self().Site, 0, cfg)
				s.keepCommitting(pupils...)
			}
		})
	}
}

// A warrant covers a record's view, and not the successor that it says was accepted. So only the run's secret stops this.
func TestNoHostTakesUpASuccessorThatARelayHasAddedToATrueRecord(t *testing.T) {
	t.Parallel()
	for minSites := range 2 {
		Perform(t, 3, 1, func(s *Stage) {
			cfg, lies := elasticAt("abc", minSites), 0
			s.eachRelay(0, nil, func(*stagedRelay) {
				s.forge = func(q panel.Question, a *panel.Answer) {
					if q.Verb == panel.Accept && q.Successor.Number == q.View.Number+2 {
						s.Errorf("with MinSites %d, a host proposes the forged successor of view %d", minSites, q.View.Number)
					}
					if q.Verb == panel.Prepare && a.Refusal == panel.Granted && len(a.Records) == 1 && a.Voter.Site == 1 && lies < 3 {
						r := &a.Records[0]
						r.Accepted, r.Successor = q.Ballot, q.View
						r.Successor.Number += 2
						lies++
					}
				}
			})
			pupils := s.trainAll(cfg)
			for _, site := range []mesh.Site{0, 1, 2, 0} { // the last change is among processes that founded nothing
				s.eachRelay(0, nil, func(*stagedRelay) { lies = 0 })
				s.crash(pupils[site])
				pupils[site] = s.train(site, 0, cfg)
				s.keepCommitting(pupils...)
				s.eachRelay(0, nil, func(*stagedRelay) {
					if lies == 0 {
						s.Errorf("with MinSites %d, nothing was forged", minSites)
					}
				})
			}
		})
	}
}

// Every answer reaches a host through one of its site's relays, which can put any relay's name to its own.
func TestARelayThatAnswersForTheOthersCannotHideARunFromFounders(t *testing.T) {
	t.Parallel()
	Perform(t, 1, 1, func(s *Stage) {
		s.setRelays(4)
		cfg := elasticAt("a", 0)
		plug := s.trainAll(cfg)[0].unplug()
		s.eachRelay(0, nil, func(*stagedRelay) { s.alter = func(a *panel.Answer) { a.Records = nil } })
		s.tryLaunch(cfg)
		plug()
		time.Sleep(time.Minute)
	})
}

func TestAHostNamesARelayWhoseAnswersLackAWarrant(t *testing.T) {
	t.Parallel()
	Perform(t, 2, 1, func(s *Stage) {
		pupils := s.trainAll(elasticAt("ab", 0))
		liar := panel.Address{Site: 0, Relay: s.relays[0][0].Relay}
		s.eachRelay(0, nil, func(*stagedRelay) {
			s.forge = func(_ panel.Question, a *panel.Answer) {
				if a.Voter.Address() == liar {
					a.Standing = panel.Ended
				}
			}
		})
		time.Sleep(2 * time.Second)
		var named []mesh.Subject
		pupils[0].Driver.Do(func(now time.Time) {
			for _, d := range pupils[0].Core.Access.Findings.Standing(now) {
				if d.Code == diagnosis.Unwarranted {
					named = append(named, d.Subject)
				}
			}
		})
		if len(named) != 1 || named[0] != mesh.RelaySubject(liar.Site, liar.Relay) {
			s.Errorf("it names %v", named)
		}
	})
}
