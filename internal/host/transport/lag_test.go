package transport

import (
	"math"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/host/ways"
)

func TestAPeerThatLagsMayHaveInFlightWhatItHasLatelyTaken(t *testing.T) {
	const rate, every = 5e6, 10 * time.Millisecond
	var w lagWindow
	now := time.Unix(1, 0)
	for range 1000 {
		now = now.Add(every)
		w.widen(now, 0, int(rate*every.Seconds()))
	}
	if room := w.room(now, mostLag/2); room != math.MaxInt {
		t.Errorf("before it lags it has room for %d bytes", room)
	}
	if room, want := float64(w.room(now, mostLag)), rate*mostLag.Seconds(); math.Abs(room-want) > want/20 {
		t.Errorf("it has room for %.0f bytes, and needs %.0f to stay busy", room, want)
	}
	if room := w.room(now.Add(10*mostLag), mostLag); room != ways.MinWindow {
		t.Errorf("when it has long taken nothing it has room for %d bytes", room)
	}
}
