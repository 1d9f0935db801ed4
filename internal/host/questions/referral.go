package questions

import (
	"slices"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/panel"
	"github.com/braid-net/braid/internal/proto/wire"
)

// A site's hosts may hear relays that no question from another site reaches: the one that takes it in may be cut from its siblings,
// or have a cluster file that lacks them. Those hosts still make them voters. So a question that a far relay has long left
// unanswered is also *referred* to a host of that site, which asks it there and sends the answers back.

const (
	// referAfter is over any round trip, and a few repeats.
	referAfter = time.Second
	// mostReferrers bounds the askers that a host keeps in mind. One that is forgotten asks again.
	mostReferrers = 1024
	// mostReferred leaves a frame room for a packet's headers.
	mostReferred = wire.MaxFrame - 256
)

type referrals struct {
	awaited   map[panel.Address]time.Time // since when each far relay has been asked, and has not answered directly
	referrers map[uint64]mesh.Host        // by their questions' Asker
	turn      int
}

// refer does so with a question that has just been asked of a far site, if that is due.
func (a *Asker) refer(now time.Time, to mesh.Site, q panel.Question) {
	r := &a.referrals
	var silent []uint8
	for _, id := range mesh.Merge(slices.Clone(q.Relays), a.RelaysOf(to), mesh.MaxRelays) {
		relay := panel.Address{Site: to, Relay: id}
		switch since, asked := r.awaited[relay]; {
		case !q.IsFor(id):
		case !asked:
			r.awaited[relay] = now
		case now.Sub(since) >= referAfter:
			silent = append(silent, id)
		}
	}
	if len(silent) == 0 {
		return
	}
	hosts := a.peers.InTouch(now, to)
	if len(hosts) > 0 {
		r.turn, q.Relays = r.turn+1, silent
		a.postReferral(now, hosts[r.turn%len(hosts)].Host, false, wire.Append(nil, q))
	}
}

func (a *Asker) postReferral(now time.Time, to mesh.Host, isAnswer bool, body []byte) {
	if len(body) <= mostReferred {
		a.carrier.PostReferral(now, to, wire.AppendBool(nil, isAnswer), body)
	}
}

// TakeReferral borrows what a peer's Asker has posted.
func (a *Asker) TakeReferral(now time.Time, from mesh.Host, payload []byte) (valid bool) {
	reader := wire.NewReader(payload)
	if reader.Bool() {
		answer := wire.Read[panel.Answer](&reader)
		if reader.Err() != nil || answer.Voter.Life == 0 || answer.Voter.Site != from.Site {
			return false
		}
		a.useAnswer(now, answer)
		return true
	}
	q := wire.Read[panel.Question](&reader)
	if reader.Err() != nil {
		return false
	}
	if len(a.referrals.referrers) >= mostReferrers {
		clear(a.referrals.referrers)
	}
	a.referrals.referrers[q.Asker] = from
	a.Ask(now, a.self.Site, q)
	return true
}

// passBack sends an answer to the host that referred its question, and reports whether there is one.
func (a *Asker) passBack(now time.Time, answer panel.Answer) bool {
	to, referred := a.referrals.referrers[answer.Asker]
	if referred {
		a.postReferral(now, to, true, wire.Append(nil, answer))
	}
	return referred
}
