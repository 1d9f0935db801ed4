package rate

import (
	gotest "testing"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
)

func TestProbesDoNotInflateALinkWhoseBucketWentUnnoticed(t *gotest.T) {
	f := newFluid(30e6, 50*ms, 0)
	f.run(3*time.Second, true)
	f.grace = 2 * mesh.SlotTime
	f.rest()
	f.rest()
	f.wantCapacity(t, 0.35)
}

func TestALinkBehindABucketIsSeenToComeBack(t *gotest.T) {
	f := newFluid(30e6, 50*ms, 150*ms)
	f.run(3*time.Second, true)
	f.Link.capacity /= 2
	f.rest()
	f.wantCapacity(t, 0.15)
}

func TestALongProbeIsNotInflatedByALaneThatReportsLate(t *gotest.T) {
	const last, sent, passed = 20, 400e3, 100e3
	l := NewLink(mesh.Link{}, new(Budget))
	l.probe.Probe = mesh.Probe{Slot: last, LeadIn: longLeadIn, Length: mesh.SlotTime}
	l.history.advance(last + 1)
	l.history.next = last
	for n := int64(last - 5); n <= last; n++ {
		s := mesh.Slot{Number: n, Sent: sent}
		if n > last-4 { // the tokens are spent
			s.Lost = sent - passed
		}
		l.Take((last+1)*mesh.SlotTime, []mesh.Slot{s})
	}
	rate, filled := l.measureLongProbe()
	if ratio := rate * mesh.SlotTime.Seconds() / passed; !filled || ratio < 0.9 || ratio > 1.1 {
		t.Errorf("it found %.2f of the link; filled: %v", ratio, filled)
	}
}

func TestProbesRaiseALinkThatWasFirstFoundFarBelowItsTrunksSize(t *gotest.T) {
	f := (&fluid{capacity: 20e6, depth: 50 * ms, sized: 1e9}).start()
	f.run(3*time.Second, true)
	f.capacity = 400e6
	f.rest()
	if f.Link.capacity < 35e6 {
		t.Errorf("it believes in only %.0f bytes a second", f.Link.capacity)
	}
}
