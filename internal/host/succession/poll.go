package succession

import (
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/panel"
)

// A question is repeated after firstRepeat, which is over most round trips, and then less and less often:
// it carries a whole view, and the link may be slow.
const (
	firstRepeat = 250 * time.Millisecond
	lastRepeat  = time.Second
)

// Config is how a delegate reaches relays.
type Config struct {
	Run   panel.RunID
	Asker uint64 // random, and different for each Proposer and Mover
	// Ask sends a question to the relays of a site, with no promise. It must not call back.
	Ask func(to mesh.Site, q panel.Question)
}

// poll repeats one question at a time.
type poll struct {
	Config
	first, number uint64 // of its first copy, and of its last
	due           time.Time
}

// begin makes every answer so far stale.
func (p *poll) begin() { p.first, p.due = p.number+1, time.Time{} }

// current reports whether a relay gave an answer after begin.
func (p *poll) current(a *panel.Answer) bool { return p.own(a) && a.Number >= p.first }

func (p *poll) own(a *panel.Answer) bool { return a.Run == p.Run && a.Asker == p.Asker }

// age returns about how long an answer has taken, from how often the poll has asked since.
func (p *poll) age(a *panel.Answer) time.Duration {
	return time.Duration(p.number-min(a.Number, p.number)) * lastRepeat
}

// repeat asks some voters, if that is due.
func (p *poll) repeat(now time.Time, verb panel.Verb, q panel.Question, voters []panel.Voter) {
	if now.Before(p.due) {
		return
	}
	p.number++
	p.due = now.Add(min(firstRepeat*time.Duration(p.number+1-p.first), lastRepeat))
	q.Run, q.Verb, q.Asker, q.Number = p.Run, verb, p.Asker, p.number
	var relays [mesh.MaxSites][]uint8
	for _, v := range voters {
		relays[v.Site] = append(relays[v.Site], v.Relay)
	}
	for site := range relays {
		q.Relays = relays[site]
		if q.Relays != nil {
			p.Ask(mesh.Site(site), q)
		}
	}
}
