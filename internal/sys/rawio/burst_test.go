package rawio

import (
	"slices"
	"testing"
)

type reader struct{ pause func() }

func (r *reader) BeforeWaiting(pause func()) { r.pause = pause }

func TestAReaderIsBehindUntilItsSocketIsEmpty(t *testing.T) {
	var r reader
	var got []bool
	b := NewBursts(&r, func(behind bool) { got = append(got, behind) })
	for range burstItems {
		b.Add(1)
	}
	for range 2 * (behindAfter - 1) {
		b.Add(burstBytes / 2)
	}
	for range 3 {
		b.Add(behindBytes / 2)
	}
	r.pause()
	b.Add(burstBytes)
	r.pause()
	b.End()
	if want := []bool{false, false, false, true, true, false, false}; !slices.Equal(got, want) {
		t.Errorf("bursts were behind: %v, want %v", got, want)
	}
}
