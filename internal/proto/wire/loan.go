package wire

import (
	"slices"
	"sync"
)

// Loan is the end of a packet, while that is still in its sender's memory. It lets
// whoever writes the frame do the copying and the hashing, outside the sender's lock,
// and straight into the buffer that goes to the kernel.
//
// The zero value lends nothing. A Loan serves one frame, and must not be copied.
type Loan struct {
	mu   sync.Mutex // last in the lock order
	tail []byte     // nil once it has been read
}

// Lend is like Seal, but borrows tail until the frame has been read or released, or the
// loan is recalled. The frame's B lacks the tail and the check: use Size and Bytes.
func Lend(h Header, p Packet, tail []byte, loan *Loan) *Frame {
	f := unsealed(h, p, 0)
	loan.tail = tail
	f.loan, f.lent = loan, len(tail)
	return f
}

// Recall returns once the lender's memory will be read no more. A frame that is
// still queued gets a copy, because credit has been spent on it and it must be sent.
func (l *Loan) Recall() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.tail = slices.Clone(l.tail)
}

// end appends the tail to b, unless b is nil, and lets go of it.
func (l *Loan) end(b []byte) []byte {
	l.mu.Lock()
	defer l.mu.Unlock()
	if b != nil {
		b = append(b, l.tail...)
	}
	l.tail = nil
	return b
}

// Size returns the frame's length on a connection.
func (f *Frame) Size() int { return len(f.B) + f.lent }

// Bytes returns the whole frame. One that was made by Lend is put together
// in room, which must be empty, and can be read only once.
func (f *Frame) Bytes(room []byte) []byte {
	if f.loan == nil {
		return f.B
	}
	whole := Frame{B: f.loan.end(append(room, f.B...))}
	whole.seal()
	return whole.B
}
