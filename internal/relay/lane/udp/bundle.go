package udp

import (
	"encoding/binary"
	"time"

	"github.com/braid-net/braid/internal/proto/wire"
)

// Parity costs a small frame far more than a large one: at 1% loss, two shards on top of
// six, and three on top of forty. So small urgent frames that wait together travel as one:
//
//	bundle = 0 | (length (2) | frame)...
//
// No frame begins with zero, which is not a kind.
const (
	bundleMark = 0
	maxBundle  = 60 << 10
	// The first frame arrives only with the last, so on a slow link a bundle is smaller.
	bundleTime = 5 * time.Millisecond
)

// bundle returns first, or a bundle of it and the frames that were waiting behind it.
// If it took a frame that cannot join them, it returns that too.
func (s *Sender) bundle(now time.Time, first *wire.Frame) (whole, other *wire.Frame) {
	fits := func(bytes int) bool { return bytes <= maxBundle && s.rate.TimeFor(bytes) <= bundleTime }
	whole = first
	// The source cannot be asked what comes next, but it is most often as large as the first.
	for likely := len(first.B); fits(len(whole.B) + likely); {
		next := s.source.Next(now, false)
		const overhead = 5 // the mark and two lengths
		if next == nil || !bundles(next) || len(whole.B)+len(next.B)+overhead > maxBundle {
			return whole, next
		}
		if whole == first {
			whole = wire.Alloc(maxBundle)
			whole.B = appendToBundle(append(whole.B[:0], bundleMark), first)
		}
		whole.B = appendToBundle(whole.B, next)
	}
	return whole, nil
}

// bundles reports whether a frame may travel in a bundle. A control frame waits for no other.
func bundles(f *wire.Frame) bool { return f.Has(wire.Urgent) && f.Class() != wire.Control }

// appendToBundle releases the frame.
func appendToBundle(bundle []byte, f *wire.Frame) []byte {
	defer f.Release()
	return append(binary.BigEndian.AppendUint16(bundle, uint16(len(f.B))), f.B...)
}

// unbundle gives away the frames of a bundle, or f itself if it is not one.
func unbundle(f *wire.Frame, give func(*wire.Frame)) {
	if f.B[0] != bundleMark {
		give(f)
		return
	}
	defer f.Release()
	for rest := f.B[1:]; len(rest) > 2; {
		end := 2 + int(binary.BigEndian.Uint16(rest))
		if end == 2 || end > len(rest) {
			return
		}
		give((&wire.Frame{B: rest[2:end]}).Clone())
		rest = rest[end:]
	}
}
