package wire

import (
	"crypto/cipher"
	"slices"
	"sync"
)

// Loan is the end of a packet, while that is still in its sender's memory. It lets
// whoever writes the frame do the copying and the sealing, outside the sender's lock,
// and straight into the buffer that goes to the kernel.
//
// The zero value lends nothing. A Loan serves one frame, and must not be copied.
type Loan struct {
	mu     sync.Mutex  // last in the lock order
	tail   []byte      // nil once it has been read
	cipher cipher.AEAD // likewise
}

// Lend is like Seal, but borrows tail until the frame has been read or released, or the
// loan is recalled. The frame's B lacks the tail and is not sealed: use Size and Bytes.
func Lend(h Header, p Packet, tail []byte, key Key, loan *Loan) *Frame {
	f := unsealed(h, p, key, 0)
	loan.tail, loan.cipher = tail, key.Cipher
	f.loan, f.lent = loan, len(tail)+tagSize
	return f
}

// Recall returns once the lender's memory will be read no more. A frame that is
// still queued gets a copy, because credit has been spent on it and it must be sent.
func (l *Loan) Recall() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.tail = slices.Clone(l.tail)
}

// end appends the tail to b, unless b is nil, and lets go of it and of the cipher.
func (l *Loan) end(b []byte) ([]byte, cipher.AEAD) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if b != nil {
		b = append(b, l.tail...)
	}
	c := l.cipher
	l.tail, l.cipher = nil, nil
	return b, c
}

// Size returns the frame's length on a connection.
func (f *Frame) Size() int { return len(f.B) + f.lent }

// Bytes returns the whole frame. One that was made by Lend is put together
// in room, which must be empty, and can be read only once.
func (f *Frame) Bytes(room []byte) []byte {
	if f.loan == nil {
		return f.B
	}
	b, c := f.loan.end(append(room, f.B...))
	if c == nil {
		panic("wire: a lent frame was read twice") // its nonce would seal another text
	}
	whole := Frame{B: b}
	whole.seal(c)
	return whole.B
}
