package transfer

import (
	"io"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/braid-net/braid/internal/host/codec"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

// An object's pieces are read, hashed and written by Service.Offload, so that a slow disk holds up no step.

// maxBusy is how many of one object are worked on at once.
const maxBusy = 8

func (o *Object) pieceSize(i int) int { return min(wire.ChunkSize, o.size-i*wire.ChunkSize) }

// ReadFull fills p from an offset.
func ReadFull(r io.ReaderAt, p []byte, offset int) error {
	n, err := r.ReadAt(p, int64(offset))
	switch {
	case n == len(p):
		return nil
	case err == nil || err == io.EOF:
		return io.ErrUnexpectedEOF
	}
	return err
}

// ReadPiece fills p with the piece at an offset, and describes it.
func ReadPiece(r io.ReaderAt, p []byte, offset int) (Piece, error) {
	if err := ReadFull(r, p, offset); err != nil {
		return Piece{}, err
	}
	return PieceAt(p, offset), nil
}

// PieceAt describes the piece that has these bytes, at an offset.
func PieceAt(p []byte, offset int) Piece {
	return Piece{offset, len(p), codec.Hash(offset/wire.ChunkSize, p)}
}

// task is work on storage. If it fails, so does the object. done follows only if the object is still open.
type task struct {
	work func() error
	done func(now time.Time)
}

func (o *Object) offload(work func() error, done func(now time.Time)) {
	if o.busy == maxBusy {
		o.tasks.Push(task{work, done})
		return
	}
	var err error
	o.busy++
	o.service.Offload(func() { err = work() }, func(now time.Time) {
		o.busy--
		if err != nil {
			o.fail(err)
		}
		if o.tasks.Len() > 0 {
			next := o.tasks.Pop()
			o.offload(next.work, next.done)
		}
		if o.err == nil {
			done(now)
		} else if o.Idle() {
			o.Notify()
		}
	})
}

// read gives use a piece to keep, once it is known to be as it was.
func (o *Object) read(i int, use func(now time.Time, buffer *wire.Frame)) {
	var buffer *wire.Frame
	var p Piece
	o.offload(func() (err error) {
		buffer = wire.Alloc(o.pieceSize(i))
		p, err = ReadPiece(o.reader, buffer.B, i*wire.ChunkSize)
		return err
	}, func(now time.Time) {
		if !o.held.has(i) {
			o.hold(now, i, p.Hash)
		}
		if uint32(p.Hash.Lo) != o.checks[i] {
			o.fail(ErrChanged)
			return
		}
		use(now, buffer)
	})
}

// send answers a request for pieces.
func (o *Object) send(l *listener, ask message) {
	for n := range ask.count {
		i := ask.first + n
		switch {
		case ask.manner&fresh != 0 && o.unread < o.pieces:
			i = o.unread
			o.unread++
		case ask.manner&fresh != 0 || !o.held.has(i):
			return
		}
		l.reading++
		o.read(i, func(now time.Time, buffer *wire.Frame) {
			l.reading--
			piece := message{kind: kindPiece, name: o.name, manner: ask.manner, first: i, serial: max(ask.serial+n+1, 0), body: buffer.B}
			if ask.serial >= 0 { // a Push comes before all the receivers are known
				piece.avoid = o.sitesToAvoid()
			}
			o.service.upload(now, l.host, piece, buffer)
		})
	}
}

// sitesToAvoid returns the sites that have a part in the object, or none if that leaves no site for a detour.
func (o *Object) sitesToAvoid() mesh.SiteSet {
	t := o.service.transport
	busy := mesh.SetOf(t.Self().Site)
	for _, l := range o.listeners {
		busy = busy.With(l.host.Site)
	}
	for site := range t.Access.Table {
		if !busy.Has(mesh.Site(site)) && t.Access.Table[t.Self().Site].Links[site].Up {
			return busy
		}
	}
	return 0
}

// Push sends a receiver that is just being told of the object what its link can carry until its first request comes.
func (o *Object) Push(to mesh.Host) {
	t := o.service.transport
	if o.err != nil || to.Site == t.Self().Site || slices.ContainsFunc(o.listeners, func(l *listener) bool { return l.host.Site == to.Site }) {
		return
	}
	l := t.Access.Table[t.Self().Site].Links[to.Site]
	count := min(int(l.Capacity*l.RTT.Seconds()/wire.ChunkSize), maxUploads/2)
	o.send(o.meet(to), message{manner: fresh | direct, count: count, serial: -count})
}

// Skim has the origin read and hash the rest without sending it, for a receiver that has some pieces already.
func (o *Object) Skim() {
	if !o.skimming {
		o.skimming = true
		for range maxBusy {
			o.skimOne()
		}
	}
}

func (o *Object) skimOne() {
	if o.unread < o.pieces && o.err == nil {
		o.unread++
		o.read(o.unread-1, func(_ time.Time, buffer *wire.Frame) {
			buffer.Release()
			o.skimOne()
		})
	}
}

// write stores a piece that has come.
func (o *Object) write(i int, body []byte) {
	buffer := wire.Alloc(len(body))
	copy(buffer.B, body)
	var hash xxh3.Uint128
	o.writing++
	o.offload(func() error {
		defer buffer.Release()
		hash = codec.Hash(i, buffer.B)
		_, err := o.writer.WriteAt(buffer.B, int64(i*wire.ChunkSize))
		return err
	}, func(now time.Time) {
		o.writing--
		o.hold(now, i, hash)
	})
}

// hold records a piece that can be passed on.
func (o *Object) hold(now time.Time, i int, hash xxh3.Uint128) {
	o.held.add(i)
	o.checks[i] = uint32(hash.Lo)
	o.sum.add(o.pieceSize(i), hash)
	if o.receiver != nil {
		o.spread(i)
		o.service.transport.TickBy(now.Add(newsDelay))
	} else if o.sum.pieces == o.pieces && o.Verify != nil {
		o.verify(o.sum)
	} else if o.sum.pieces == o.pieces {
		o.final = o.sum
	}
	o.finish(now)
}

// verify gives the origin its digest, if its owner agrees.
func (o *Object) verify(read Digest) {
	o.offload(func() error { return o.Verify(read) }, func(now time.Time) {
		o.final = read
		o.finish(now)
	})
}

// spread has the other receivers told what has become of a piece.
func (o *Object) spread(i int) {
	for _, l := range o.listeners {
		if l.host != o.origin {
			l.untold.add(i / 64)
		}
	}
}

// finish ends the fetch, if all the pieces and the digest are here.
func (o *Object) finish(now time.Time) {
	switch {
	case o.Whole():
		for _, l := range o.listeners {
			l.due = true
		}
		o.tell(now)
		o.stopFetching()
		o.Notify()
	case o.sum.pieces == o.pieces && o.final.pieces > 0:
		o.fail(ErrChanged)
	}
}

// CopyTo writes out a whole object, for a second receiver on its host. That is over once done is called, or the object is closed and idle.
func (o *Object) CopyTo(w io.WriterAt, done func(error)) {
	var unwritten error
	o.offload(func() error {
		var sum Digest
		buffer := make([]byte, wire.ChunkSize)
		for i := 0; i < o.pieces && unwritten == nil; i++ {
			p, err := ReadPiece(o.reader, buffer[:o.pieceSize(i)], i*wire.ChunkSize)
			if err != nil {
				return err
			}
			sum.add(p.Size, p.Hash)
			_, unwritten = w.WriteAt(buffer[:p.Size], int64(p.Offset))
		}
		if unwritten == nil && sum != o.final {
			return ErrChanged
		}
		return nil
	}, func(time.Time) { done(unwritten) })
}
