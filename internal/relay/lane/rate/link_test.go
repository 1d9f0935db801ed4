package rate

import (
	"math"
	gotest "testing" // a mode has that name
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
)

// These tests pour a fluid through a link, with no packets and no noise.
// Package udp tests the whole control with real packets, beside models of TCP.

const (
	ms       = time.Millisecond
	fluidRTT = 4 * mesh.SlotTime
)

// fluid is a bucket and a queue, and the Link that sends into them.
type fluid struct {
	*Link
	budget        Budget
	capacity      float64
	depth, bucket time.Duration
	others        time.Duration // a queue that is there whatever is sent
	smoothed      bool          // loss falls on high and low slots alike
	grace         time.Duration // for so long after a rest any rate passes, as where each machine has a bucket
	sized         float64
	share         float64
	tenant        float64 // what another sends, whatever it loses
	idleLane      bool    // which has a queue of its own, and pings

	now                time.Duration
	pace               mesh.Pace
	sending            time.Duration // since the last rest
	backlog            time.Duration // negative for tokens
	flight             []mesh.Slot
	work, padded, lost float64
}

func newFluid(capacity float64, depth, bucket time.Duration) *fluid {
	return (&fluid{capacity: capacity, depth: depth, bucket: bucket}).start()
}

func (f *fluid) start() *fluid {
	f.now = time.Hour
	f.Link = NewLink(mesh.Link{}, &f.budget)
	f.run(3*time.Second, false)
	return f
}

// run sends for a while, flat out or only probes and pings, and returns the share of the link that work got.
func (f *fluid) run(span time.Duration, busy bool) float64 {
	const ping = 60
	f.work, f.padded, f.lost = 0, 0, 0
	for end := f.now + span; f.now < end; f.now += mesh.SlotTime {
		f.decide(busy, false)
		number, probe := mesh.SlotAt(f.now), f.pace.Probe
		rate, sending := ping/mesh.SlotTime.Seconds(), mesh.SlotTime
		switch {
		case busy && (number == probe.Slot || number == probe.Slot-1) && probe.Rate > f.pace.Rate:
			rate = probe.Rate
		case busy && f.pace.Pulsing:
			rate = f.pace.Rate * (1 + pulseDepth*pulseOf(number))
		case busy:
			rate = f.pace.Rate
		case f.probe.covers(number) && number < probe.Slot:
			rate, sending = probe.Rate, min(probe.LeadIn, mesh.SlotTime)
			f.pour(0, mesh.SlotTime-sending)
		case number == probe.Slot:
			rate, sending = probe.Rate, probe.Length
		}
		s := mesh.Slot{Number: number, Sent: rate * sending.Seconds(), Lost: f.pour(rate, sending), Timed: true, Queue: max(f.backlog, f.others)}
		if number == probe.Slot && !busy {
			s.Early = mesh.SlotTime - sending
			f.pour(0, s.Early)
		}
		if f.smoothed && f.pace.Pulsing {
			s.Lost = s.Sent * max(1-f.capacity/f.pace.Rate, 0)
		}
		f.flight = append(f.flight, s)
		if busy {
			f.work, f.lost = f.work+s.Sent, f.lost+s.Lost
			f.budget.Earn(f.now, s.Sent)
		} else {
			f.padded += s.Sent
		}
	}
	return (f.work - f.lost) / span.Seconds() / f.capacity
}

// pour returns the bytes that overflow.
func (f *fluid) pour(rate float64, span time.Duration) float64 {
	f.sending += span
	if span > 0 && rate < f.capacity/10 {
		f.sending = 0
	}
	if f.sending <= f.grace {
		rate = min(rate, f.capacity)
	}
	f.backlog = max(f.backlog+scale(span, (rate+f.tenant)/f.capacity-1), -f.bucket)
	excess := max(f.backlog-f.depth, 0)
	f.backlog -= excess
	return excess.Seconds() * f.capacity * rate / max(rate+f.tenant, 1)
}

func (f *fluid) decide(busy, soon bool) {
	through := mesh.SlotAt(f.now - fluidRTT)
	for ; len(f.flight) > 0 && f.flight[0].Number < through; f.flight = f.flight[1:] {
		f.Take(f.now, f.flight[:1])
		if f.idleLane {
			f.Take(f.now, []mesh.Slot{{Number: f.flight[0].Number, Sent: 60, Timed: true}})
		}
	}
	f.Learn(Trunk{Policy: mesh.Policy{Share: f.share}, Sized: f.sized, Clock: f.now, Through: through, RTT: fluidRTT, Busy: busy, Soon: soon})
	f.pace = f.Pace(1)
}

// rest lets a gap pass, and says near its end that a step is soon.
func (f *fluid) rest() (padded float64) {
	f.run(3*time.Second, false)
	padded = f.padded
	f.decide(false, true)
	f.run(time.Second, false)
	return padded + f.padded
}

func (f *fluid) wantCapacity(t *gotest.T, within float64) {
	t.Helper()
	if ratio := f.Link.capacity / f.capacity; math.Abs(ratio-1) > within {
		t.Errorf("it believes %.2f of the capacity", ratio)
	}
}

func TestANewLinkIsMeasuredBeforeItHasWork(t *gotest.T) {
	for _, capacity := range []float64{1e6, 30e6, 1e9} {
		newFluid(capacity, 50*ms, 0).wantCapacity(t, 0.15)
	}
}

func TestALongProbeOutlastsTheBucketsOfAllMachines(t *gotest.T) {
	f := (&fluid{capacity: 30e6, depth: 50 * ms, grace: 2 * mesh.SlotTime, sized: 120e6}).start()
	f.wantCapacity(t, 0.15)
	if !f.hasBucket() {
		t.Error("it has not seen that short probes are let through")
	}
}

func TestProbesEndThoughTheyNeverFillTheLink(t *gotest.T) {
	f := (&fluid{capacity: 1e9, depth: 50 * ms, sized: 100e6}).start()
	if f.mode != own || f.Link.capacity < 0.9*f.sized {
		t.Errorf("it is in mode %d, and believes %.0f", f.mode, f.Link.capacity)
	}
}

func TestItsOwnOverflowOfAPolicerIsNoTenant(t *gotest.T) {
	f := newFluid(30e6, 0, 250*ms)
	f.run(3*time.Second, true)
	f.whole = 3 * f.capacity
	f.become(shared)
	f.smoothed = true
	f.run(4*time.Second, true)
	f.run(2*time.Second, true)
	if f.lost > 0.05*f.work {
		t.Errorf("it is in mode %d, and loses %.2f", f.mode, f.lost/f.work)
	}
}

// BBR keeps to the rate that it last had, so giving way only as far as the policer forces would leave it no more.
func TestWithShareZeroAPolicersOverflowLeavesItToOthers(t *gotest.T) {
	f := (&fluid{capacity: 30e6, bucket: 250 * ms, share: mesh.SpareShare}).start()
	f.run(2*time.Second, true)
	f.tenant = f.capacity / 2
	f.run(2*time.Second, true)
	if f.work > 0.45*f.capacity*2 {
		t.Errorf("it sent at %.2f of the link", f.work/f.capacity/2)
	}
}

func TestAFullLinkIsKeptFullAndLosesLittle(t *gotest.T) {
	for name, f := range map[string]*fluid{"queue": newFluid(30e6, 50*ms, 0), "shallow": newFluid(30e6, 2*ms, 0), "policer": newFluid(30e6, 0, 250*ms)} {
		f.run(3*time.Second, true)
		if share := f.run(10*time.Second, true); share < 0.9 || f.lost > 0.05*f.work || f.loss.chance > usualChance {
			t.Errorf("%s: it had %.2f of the link and lost %.3f, and takes %.3f for chance", name, share, f.lost/f.work, f.loss.chance)
		}
	}
}

func TestAnIdleLanesPingsHideNoQueue(t *gotest.T) {
	f := newFluid(30e6, 50*ms, 0)
	f.idleLane = true
	f.run(2*time.Second, true)
	f.run(time.Second/2, true)
	if f.lost > 0 || f.empty() {
		t.Errorf("it lost %.0f bytes, and sees a queue of %v", f.lost, f.queue)
	}
}

func TestALinkIsMeasuredAgainBeforeAStep(t *gotest.T) {
	f := newFluid(30e6, 50*ms, 0)
	f.run(2*time.Second, true)
	f.capacity /= 2
	f.rest()
	f.wantCapacity(t, 0.15)
}

func TestPaddingIsOnlyWhatWorkHasEarned(t *gotest.T) {
	f := newFluid(30e6, 50*ms, 0)
	f.run(2*time.Second, true)
	earned, padded := paddingShare*f.work, 0.0
	for range 20 {
		padded += f.rest()
	}
	overdraft := mostGain * f.capacity * (probeLeadIn + probeLength).Seconds() // the last probe needs only a balance
	if padded == 0 || padded > earned+1.5*overdraft {
		t.Errorf("it sent %.0f bytes of padding, and had earned %.0f", padded, earned)
	}
}

func TestProbesStopOnceABucketHasLetThemThrough(t *gotest.T) {
	f := newFluid(30e6, 50*ms, 150*ms)
	f.run(3*time.Second, true)
	f.rest()
	f.wantCapacity(t, 0.2)
}

func TestALinkThatIsBelievedVerySlowIsProbedWhateverItsBudgetOrBucket(t *gotest.T) {
	f := newFluid(30e6, 50*ms, 0)
	f.Link.capacity, f.peak, f.bucketUntil, f.budget.bytes = leastRate, leastRate, f.now+time.Hour, -1e9
	f.run(slowProbeEvery+2*probeEvery, true)
	if f.Link.capacity < leastPulsing {
		t.Errorf("it still believes in %.0f bytes a second", f.Link.capacity)
	}
}

func TestAQueueAtRestIsOtherTenants(t *gotest.T) {
	f := newFluid(30e6, 50*ms, 0)
	f.others = 40 * ms
	f.run(time.Second, false)
	if f.mode != shared || f.pace.Rate < 0.45*f.capacity || f.pace.Rate > 0.65*f.capacity {
		t.Errorf("it is in mode %d, and would send at %.2f of the link", f.mode, f.pace.Rate/f.capacity)
	}
}

func TestANewLeadStartsFromTheTable(t *gotest.T) {
	f := newFluid(30e6, 50*ms, 0)
	f.run(2*time.Second, true)
	f.Link = NewLink(f.Describe(1), &f.budget)
	if share := f.run(time.Second, true); share < 0.9 || f.lost > 0 {
		t.Errorf("it had %.2f of the link, and lost %.0f bytes", share, f.lost)
	}
}

func TestTheFirstPacketsOfAProbeDoNotShowALinkToBeFast(t *gotest.T) {
	l := NewLink(mesh.Link{Capacity: 10e3}, new(Budget))
	l.probe.Probe = l.laterProbe()
	l.probe.Slot = 2
	l.history.advance(2)
	l.history.at(1).Slot = mesh.Slot{Number: 1, Sent: 1200, Timed: true, Queue: 90 * ms, Early: 8 * ms}
	l.history.at(2).Slot = mesh.Slot{Number: 2, Sent: 1200, Timed: true, Queue: 90 * ms, Early: 23 * ms}
	l.learnProbe(l.history.at(2))
	if l.capacity > 20e3 {
		t.Errorf("two packets have made it %.0f bytes a second", l.capacity)
	}
}

func TestAProbeThatWasNeverSentDoesNotShrinkALink(t *gotest.T) {
	f := newFluid(2e6, 100*ms, 0)
	f.run(time.Second, true)
	f.run(time.Second, false)
	f.become(starting) // as when it tries another way
	for end := f.now + 2*time.Second; f.now < end; f.now += mesh.SlotTime {
		f.decide(false, false)
	}
	f.wantCapacity(t, 0.2)
}
