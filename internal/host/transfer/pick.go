package transfer

import (
	"encoding/binary"
	"io"
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

// A receiver keeps every link into its site busy with pieces that it lacks, and that fewest other links could bring.
// No tree is planned: a link that slows down just brings fewer. journal/objects.md has what each rule gains.

const (
	// queueTime is how much work waits for a link at its far end. More would make the last pieces late.
	queueTime = 100 * time.Millisecond
	// overdue is how long, after three round trips, a piece may be owed before an idle peer is asked for it.
	overdue = 300 * time.Millisecond
	// samples is how many pieces are drawn, of which the rarest is asked for.
	samples = 8
	// asksInWindow keeps a window nearly full, though it is refilled a whole request at a time.
	asksInWindow = 8
	// maxWriting pieces may wait for the disk before no more are asked for.
	maxWriting = 256
)

// receiver is the part of an Object that fetches it.
type receiver struct {
	download   *Download
	writer     io.WriterAt
	origin     mesh.Host
	peers      []mesh.Host
	rand       *rand.Rand
	kept       bitset // from an earlier try. They may be of another version, so no peer hears of them until the object is whole
	keptCount  int    // if there are any, a piece that is fresh to the origin may be old here
	taken      bitset // the pieces that have come, or are owed
	writing    int
	progressed time.Time // when a piece last came

	// The receivers of one site take turns at runs of pieces, so that each crosses to it once.
	turn, turns int
	marked      time.Time
	marks       [2]int // pieces fetched by one and two sourceWindows ago. A neighbour with fewer has fallen behind
	selfish     bool   // waiting for neighbours has led nowhere
}

// stock is the pieces of an object that a peer holds.
type stock struct {
	has    bitset
	soon   bitset // those that it has asked for
	count  int
	useful agenda // the words in which some may be wanted here
}

func (s *stock) add(w int, more uint64) {
	s.count += bits.OnesCount64(more &^ s.has.word(w))
	s.has.addWord(w, more)
	s.useful.add(w)
}

// valid returns the bits of a word that stand for pieces.
func (o *Object) valid(w int) uint64 { return 1<<min(max(o.pieces-64*w, 0), 64) - 1 }

// hear takes in a peer's answer.
func (o *Object) hear(now time.Time, from mesh.Host, m message) {
	d := o.download
	if d.holder(from) == nil {
		d.inquire(now)
	}
	h := d.holder(from)
	switch source := h.source; {
	case m.kind == kindLack && from == o.origin:
		o.fail(ErrWithdrawn)
	case m.kind == kindLack:
		o.service.giveUpOn(source)
	case m.kind == kindPiece:
		source.heard, source.seen, source.sent = now, min(max(source.seen, m.serial), source.asked), source.sent+1
		if m.first < o.pieces && !d.came.has(m.first) && len(m.body) == o.pieceSize(m.first) {
			d.settle(m.first)
			d.came.add(m.first)
			o.taken.add(m.first)
			o.progressed = now
			o.write(m.first, m.body)
		}
	case h.answer == kindHave:
	case m.kind == kindHave:
		h.answer = kindHave
		for w := 0; o.valid(w) != 0; w++ {
			h.add(w, o.valid(w))
		}
		if from == o.origin {
			source.seen = source.asked // it has no more fresh pieces
		}
	default:
		h.answer = kindHolds
		for word := range slices.Chunk(m.body, wordSize) {
			if w := int(binary.BigEndian.Uint32(word)); o.valid(w) != 0 {
				h.add(w, binary.BigEndian.Uint64(word[4:])&o.valid(w))
				h.soon.addWord(w, binary.BigEndian.Uint64(word[12:]))
			}
		}
	}
	if o.final.pieces == 0 && m.digest.pieces > 0 {
		o.final = m.digest
		o.finish(now)
	}
	o.service.keepBusy(now, h.source)
}

// link returns the link by which a peer's pieces come. It is not up if there is none.
func (o *Object) link(from mesh.Host) mesh.Link {
	table, self := o.service.transport.Access.Table, o.service.transport.Self().Site
	if from.Site == self || int(from.Site) >= len(table) {
		return mesh.Link{}
	}
	return table[from.Site].Links[self]
}

func (o *Object) near(h *holder) bool { return h.source.host.Site == o.service.transport.Self().Site }

// alone reports whether no third site receives the object, so that detours take links from nobody.
func (o *Object) alone() bool {
	return !slices.ContainsFunc(o.download.holders, func(h *holder) bool { return !o.near(h) && h.source.host.Site != o.origin.Site })
}

// window returns how many pieces may be ahead of the last that a peer has sent.
func (o *Object) window(s *source) int {
	l, sharers := o.link(s.host), 0
	for _, h := range o.download.holders {
		if h.source.host.Site == s.host.Site {
			sharers += o.turns
		}
	}
	rate := max(l.CapacityOrAssumed()/wire.ChunkSize/float64(sharers), float64(max(s.earlier, s.sent))/sourceWindow.Seconds())
	window := min(int(rate*(l.RTT+l.Lag+queueTime).Seconds())+2, maxUploads)
	if !l.Up || o.alone() {
		return max(window, s.mayOwe())
	}
	return window
}

// askMore asks a peer for a few pieces, and reports whether there was room and any to ask for.
func (o *Object) askMore(now time.Time, h *holder) bool {
	d, s := o.download, h.source
	window := o.window(s)
	ask := message{count: min(max(window/asksInWindow, 1), askPieces)}
	if h.answer == 0 || s.asked-s.seen+ask.count > window || o.writing >= maxWriting {
		return false
	}
	o.reopen()
	if s.host == o.origin && h.answer != kindHave && o.keptCount == 0 {
		ask.manner = fresh
	} else {
		ask.first, ask.count = o.pick(h, ask.count)
	}
	if ask.count == 0 {
		return false
	}
	if !o.alone() {
		ask.manner |= direct
	}
	if o.pieces-o.sum.pieces < 2*len(d.owed) {
		ask.manner |= last
	}
	s.expect(now)
	d.ask(now, h, ask)
	s.asked += ask.count
	return true
}

// reopen offers the pieces that were taken back to all who hold them.
func (o *Object) reopen() {
	d := o.download
	for _, i := range d.askAgain {
		if !d.came.has(i) {
			o.taken.remove(i)
			for _, h := range d.holders {
				h.useful.add(i / 64)
			}
		}
	}
	d.askAgain = nil
}

// wanted returns the pieces of a word that a peer may be asked for.
func (o *Object) wanted(h *holder, w int) uint64 {
	wanted := h.has.word(w) &^ o.taken.word(w)
	if o.near(h) || o.selfish {
		return wanted
	}
	for _, other := range o.download.holders {
		if o.near(other) {
			wanted &^= other.has.word(w)
		}
	}
	for bit := 0; bit < 64 && o.turns > 1; bit += askPieces {
		if (64*w+bit)/askPieces%o.turns != o.turn {
			wanted &^= (1<<askPieces - 1) << bit
		}
	}
	return wanted
}

// pick takes up to so many pieces in a row to ask a peer for.
func (o *Object) pick(h *holder, most int) (first, count int) {
	least := math.Inf(1)
	for drawn := 0; drawn < samples && least > 0 && len(h.useful.words) > 0; {
		place := o.rand.IntN(len(h.useful.words))
		w := h.useful.words[place]
		wanted := o.wanted(h, w)
		if wanted == 0 {
			h.useful.take(place)
			continue
		}
		drawn++
		turn := askPieces * o.rand.IntN(64/askPieces)
		bit := (bits.TrailingZeros64(bits.RotateLeft64(wanted, -turn)) + turn) % 64
		supply := 0.0
		for _, other := range o.download.holders {
			if other != h && (other.has.has(64*w+bit) || other.soon.has(64*w+bit)) {
				supply += o.link(other.source.host).CapacityOrAssumed()
			}
		}
		if supply < least {
			least, first, count = supply, 64*w+bit, min(bits.TrailingZeros64(^(wanted>>bit)), most)
		}
	}
	for i := range count {
		o.taken.add(first + i)
		o.spread(first + i)
	}
	return first, count
}

// review shares out the work again, as peers fall behind.
func (o *Object) review(now time.Time) {
	d := o.download
	if o.writing < maxBusy && slices.ContainsFunc(d.holders, func(h *holder) bool { return h.answer == kindHave && !h.source.busy() }) {
		d.forgive(func(owed debt) bool { return now.Sub(owed.since) > overdue+3*o.link(owed.by.host).RTT })
	}
	if now.Sub(o.marked) >= sourceWindow {
		o.marked, o.marks = now, [2]int{o.sum.pieces - o.keptCount, o.marks[0]}
	}
	turn, turns := 0, 1
	for _, h := range d.holders {
		if o.near(h) && h.answer != 0 && h.count >= o.marks[1] {
			turns++
			if h.source.host.ID < o.service.transport.Self().ID {
				turn++
			}
		}
	}
	selfish := o.selfish || (o.final.pieces > 0 && len(d.owed) == 0 && now.Sub(o.progressed) > sourcePatience)
	stuck := o.marked == now && now.Sub(o.progressed) > sourceWindow // a neighbour may have taken pieces away with it
	if turn != o.turn || turns != o.turns || selfish != o.selfish || stuck {
		o.turn, o.turns, o.selfish = turn, turns, selfish
		for _, h := range d.holders {
			for w := range h.has {
				h.useful.add(w)
			}
		}
	}
}
