package lossless

// output is a code that is being written. It goes on counting once its room is full, but writes nothing beyond that.
type output struct {
	room []byte
	n    int
}

func (o *output) fits() bool { return o.n <= len(o.room) }

// take returns the next n bytes, for the caller to fill. It returns nil if they do not fit.
func (o *output) take(n int) []byte {
	o.n += n
	if !o.fits() {
		return nil
	}
	return o.room[o.n-n : o.n : o.n]
}

// peek returns up to n of the bytes that are still free.
func (o *output) peek(n int) []byte { return o.room[min(o.n, len(o.room)):min(o.n+n, len(o.room))] }

func (o *output) put(b ...byte) { copy(o.take(len(b)), b) }
