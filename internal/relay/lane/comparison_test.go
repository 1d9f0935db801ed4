package lane

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
)

const ms = time.Millisecond

// conditions is what a link does to each protocol.
type conditions struct {
	udpRate, tcpRate   float64 // bytes a second delivered
	udpLoss, tcpLoss   float64
	udpQueue, tcpQueue time.Duration
	dark, step         time.Duration // of each second, and of each five; no step means no rests
}

// compare runs a comparison for five minutes. It returns the share of that in which UDP was blocked, that in which TCP pinged, and when UDP was first bypassed.
func compare(link conditions) (blocked, pinged float64, bypassed time.Duration) {
	const rtt, tick, span = 80 * ms, 10 * ms, 5 * time.Minute
	var c comparison
	random, answers := rand.New(rand.NewPCG(1, 2)), map[time.Duration]time.Duration{}
	var lastPing, lastAnswer time.Duration
	for at := time.Duration(0); at < span; at += tick {
		now := time.Unix(1e9, 0).Add(at)
		// A lane finds that it is down only after an outage's first 250 ms, and a round trip.
		since := (at + time.Second - rtt) % time.Second
		udp := State{Up: since < 250*ms || since >= link.dark+100*ms || link.dark == 0, RTT: rtt, Trip: rtt + link.udpQueue}
		if link.step == 0 || at%(5*time.Second) < link.step {
			sent := link.udpRate / (1 - link.udpLoss) * tick.Seconds()
			udp.Sent[mesh.First], udp.Feedback.Slots = uint64(sent), []mesh.Slot{{Sent: sent, Lost: sent * link.udpLoss, Timed: true, Queue: link.udpQueue}}
		}
		c.noteUDP(now, udp, link.udpRate)
		every := c.pingEvery(now)
		if every > 0 && at-lastPing >= every {
			trip := rtt + link.tcpQueue
			for (at+trip-rtt-link.tcpQueue)%time.Second < link.dark || random.Float64() < 2*link.tcpLoss {
				trip += 200*ms + rtt
			}
			lastPing, lastAnswer = at, max(lastAnswer, at+trip)
			answers[lastAnswer] = max(answers[lastAnswer], lastAnswer-at)
		}
		tcp := State{Up: true, Ping: answers[at]}
		if c.blocked(now) {
			blocked, tcp.Full, tcp.Delivered = blocked+tick.Seconds()/span.Seconds(), true, int(link.tcpRate*tick.Seconds())
		} else if every > 0 {
			pinged += tick.Seconds() / span.Seconds()
		}
		c.noteTCP(now, tcp, false)
		if bypassed == 0 && c.bypassed(now) {
			bypassed = at
		}
	}
	return blocked, pinged, bypassed
}

func TestUDPIsBlockedOnlyByWhatTCPDoesNotMeet(t *testing.T) {
	for name, c := range map[string]struct {
		conditions
		least, most float64
	}{
		"a healthy link":                {conditions{udpRate: 1e7}, 0, 0},
		"short outages":                 {conditions{udpRate: 1e7, dark: 300 * ms}, 0, 0},
		"outages of a slow link":        {conditions{udpRate: 1e4, dark: 600 * ms}, 0, 0},
		"a firewall":                    {conditions{udpRate: 1e4, udpLoss: 0.6, tcpRate: 1e7}, 0.9, 1},
		"a firewall on a lossy link":    {conditions{udpRate: 1e4, udpLoss: 0.6, tcpRate: 1e7, tcpLoss: 0.02}, 0.8, 1},
		"a slow and lossy link":         {conditions{udpRate: 3e4, udpLoss: 0.2, tcpRate: 1e4, tcpLoss: 0.2}, 0, 0.03},
		"a policer that pings all pass": {conditions{udpRate: 3e4, udpLoss: 0.2, tcpRate: 2e4}, 0, 0.1},
	} {
		if blocked, _, _ := compare(c.conditions); blocked < c.least || blocked > c.most {
			t.Errorf("with %s, UDP was blocked for %.0f%% of the time", name, 100*blocked)
		}
	}
}

func TestAQueueIsUDPsOwnIfPingsDoNotMeetIt(t *testing.T) {
	for name, c := range map[string]struct {
		conditions
		by         time.Duration // 0 for never
		mostPinged float64
	}{
		"no queue":              {conditions{udpRate: 1e7}, 0, 0},
		"the link's":            {conditions{udpRate: 1e7, udpQueue: 12 * ms, tcpQueue: 10 * ms}, 0, 0.01},
		"a slow link's":         {conditions{udpRate: 1e4, udpQueue: time.Second, tcpQueue: time.Second}, 0, 0.1},
		"tenants'":              {conditions{udpRate: 1e7, udpQueue: 50 * ms, tcpQueue: 40 * ms}, 0, 0.02},
		"a shaper":              {conditions{udpRate: 1e7, udpQueue: 12 * ms}, time.Second, 0.2},
		"a shaper, short steps": {conditions{udpRate: 1e7, udpQueue: 12 * ms, step: 100 * ms}, 30 * time.Second, 0.4},
		"a shaper to a trickle": {conditions{udpRate: 1e4, udpQueue: time.Second}, 15 * time.Second, 0.2},
	} {
		if _, pinged, bypassed := compare(c.conditions); (bypassed == 0) != (c.by == 0) || bypassed > c.by || pinged > c.mostPinged {
			t.Errorf("with %s, TCP pinged for %.1f%% of the time, and was found to get past after %v", name, 100*pinged, bypassed)
		}
	}
}
