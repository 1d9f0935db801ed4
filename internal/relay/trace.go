package relay

import (
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/trace"
	"github.com/braid-net/braid/internal/proto/wire"
	"github.com/braid-net/braid/internal/relay/lane"
)

// gaugedHosts is how many hosts' connections one reading looks at. A relay may have over a thousand.
const gaugedHosts = 64

// takeTraceQuestion keeps an operator's question, and reports so, unless it is for a host.
func (fw *Forwarder) takeTraceQuestion(now time.Time, f *wire.Frame) bool {
	q, err := wire.Unseal[trace.Question](f)
	switch id := uint8(q.Node.ID); {
	case err != nil:
		fw.absorbed(now, f, err)
	case q.Node.Role == mesh.HostRole:
		return false
	case q.Node == mesh.RelaySubject(fw.cfg.Site, fw.cfg.ID):
		if answer := fw.Trace.Answer(now, f, q, nil); answer != nil {
			fw.forward(now, answer)
		}
		f.Release()
	case id != fw.cfg.ID && fw.hears(id) && !f.Has(wire.Passed):
		fw.pass(now, fw.siblings.Relay(id), f)
	default:
		f.Release()
	}
	return true
}

// fates counts the bytes of a lane's packets that have arrived or been lost.
type fates struct{ all, lost, lossy float64 }

func (f *fates) add(sent, lost float64) {
	f.all, f.lost = f.all+sent, f.lost+lost
	if lost > sent/20 {
		f.lossy += sent
	}
}

func (f *fates) report(s lane.State) {
	for _, slot := range s.Feedback.Slots {
		f.add(slot.Sent, slot.Lost)
	}
	if s.Feedback.Payload == 0 && s.Loss < 1 { // the kernel paces it, and tells only a share
		sent := float64(s.Delivered) / (1 - s.Loss)
		f.add(sent, sent*s.Loss)
	}
}

func (r *Relay) readCounters(reading *trace.Reading) (busy bool) {
	n := &reading.Node
	n[trace.Queued], n[trace.SentBytes] = trace.Level(r.stats.Queued > 0), float64(r.stats.Delivered)
	for _, frames := range r.stats.Dropped {
		n[trace.Dropped] += float64(frames)
	}
	for to, o := range r.outlets {
		var l trace.Lane
		l[trace.Up], l[trace.Waiting] = trace.Level(o.state.Up), trace.Level(o.queued > 0)
		l[trace.Capacity], l[trace.Carried] = r.rows[r.cfg.Site].Links[to].Capacity, float64(r.stats.Sent[to])
		l[trace.Packets], l[trace.Lost], l[trace.Lossy] = o.fates.all, o.fates.lost, o.fates.lossy
		n[trace.SentBytes] += l[trace.Carried]
		reading.Lanes = append(reading.Lanes, l)
	}
	reading.ReadPorts(r.siblings)
	var gauged float64
	for i := 0; i < len(r.clients) && r.member.busy; i += 1 + len(r.hosts)/gaugedHosts {
		if c := r.clients[i]; c.role == Host {
			n[trace.Backed], gauged = n[trace.Backed]+trace.BackedUp(c.port), gauged+1
		}
	}
	n[trace.Backed] /= max(gauged, 1)
	return r.member.busy || r.stats.Queued > 0
}
