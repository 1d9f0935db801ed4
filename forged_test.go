package braid

import (
	"testing"
	"time"

	"github.com/braid-net/braid/internal/proto/panel"
)

// Relays show the hosts their own view as the next one. The run's secret must outlast every process that founded it.
func TestNoHostEntersAViewThatARelayHasForged(t *testing.T) {
	for minSites := range 2 {
		perform(t, 3, 1, func(s *stage) {
			cfg := elasticAt("abc", minSites)
			var stored, proposed panel.View
			s.eachRelay(0, nil, func(*stagedRelay) {
				s.forge = func(q panel.Question, a *panel.Answer) {
					switch {
					case q.Verb == panel.Store:
						stored = q.View
					case q.Verb == panel.Accept:
						proposed = q.Successor
					case q.Verb == panel.Check && q.Number%3 == 0 && (q.Note.View == 0 || (a.Voter.Site == 1 && a.Voter.Relay == 0)):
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
				pupils[i] = s.train(p.core.Self().Site, 0, cfg)
				s.keepCommitting(pupils...)
			}
		})
	}
}

// Every answer reaches a host through one of its site's relays, which can put any relay's name to its own.
func TestARelayThatAnswersForTheOthersCannotHideARunFromFounders(t *testing.T) {
	perform(t, 1, 1, func(s *stage) {
		s.setRelays(4)
		cfg := elasticAt("a", 0)
		plug := s.trainAll(cfg)[0].unplug()
		s.eachRelay(0, nil, func(*stagedRelay) { s.alter = func(a *panel.Answer) { a.Records = nil } })
		s.tryLaunch(cfg)
		plug()
		time.Sleep(time.Minute)
	})
}
