package transfer

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"github.com/braid-net/braid/internal/host/codec"
	"github.com/braid-net/braid/internal/host/transport"
	"github.com/braid-net/braid/internal/proto/mesh"
)

// ErrUnavailable means that no peer has the blob, or that its pieces were not what they described.
var ErrUnavailable = errors.New("no peer holds that result")

// Download is a blob on its way from all the peers that have it.
type Download struct {
	service *Service
	name    Name
	Request
	object    *Object // nil for a Store's blob
	holders   []*holder
	described time.Time // when the first digest came

	// Once a digest has been chosen.
	chosen bool
	want   Digest
	got    Digest
	came   bitset
	owed   map[int]debt

	// Of a Store's blob, whose pieces are asked for in order.
	parts    [][]byte // as many as have been asked for; empty if there is a Dst
	pieces   []Piece  // likewise
	askAgain []int    // ascending

	done bool
	err  error
}

// Request says whom to fetch a blob from, and where to put it.
type Request struct {
	// Peers returns the hosts to ask. They may change.
	Peers func() []mesh.Host
	// Own, if not nil, is the blob as this host has it. Nobody is then asked, and there must be no Dst.
	Own *Blob
	// Dst, if not nil, has the blob's size, and is borrowed until the download ends.
	Dst []byte
	// Urgent is for a blob that steps are waiting for. Any other is background traffic.
	Urgent bool
	// Ended is called once, unless the download is cancelled. It must not call back.
	Ended func()
}

// holder is a peer that has been asked about one blob.
type holder struct {
	source   *source
	answer   uint8 // zero, kindHave, kindHolds or kindLack
	digest   Digest
	inquired time.Time
	asks     []*transport.Message
	stock    // of an object
}

// debt is a piece that has been asked for.
type debt struct {
	by    *source
	since time.Time
}

// Get starts a download. Those that began earlier go first.
func (s *Service) Get(now time.Time, name Name, r Request) *Download {
	d := &Download{service: s, name: name, Request: r, owed: map[int]debt{}}
	s.downloads = append(s.downloads, d)
	d.inquire(now)
	s.transport.TickBy(now.Add(downloadTick))
	return d
}

// Result reports whether the download has ended, and how.
func (d *Download) Result() (done bool, err error) { return d.done, d.err }

// Take returns the blob of a download that had no Dst and has succeeded. It copies all of it,
// and may be called once, without the lock that guards the Service.
func (d *Download) Take() []byte {
	data := make([]byte, 0, d.got.size)
	for i, p := range d.parts {
		data, d.parts[i] = append(data, p...), nil
	}
	d.parts = nil
	return data
}

// Blob returns the same as one that can be served. It shares the bytes that have come, and must be called before Take.
func (d *Download) Blob() *Blob {
	return &Blob{parts: slices.Clone(d.parts), pieces: d.pieces, digest: d.got}
}

// Cancel ends the download, unless it has ended.
func (d *Download) Cancel() {
	d.Ended = func() {}
	d.end(ErrUnavailable)
}

func (d *Download) end(err error) {
	if d.done {
		return
	}
	for _, h := range d.holders {
		d.takeBack(h)
	}
	s := d.service
	s.downloads = slices.DeleteFunc(s.downloads, func(other *Download) bool { return other == d })
	d.done, d.err, d.Dst, d.holders = true, err, nil, nil
	if err != nil {
		d.parts = nil
	}
	d.Ended()
}

func (d *Download) holder(host mesh.Host) *holder {
	if i := slices.IndexFunc(d.holders, func(h *holder) bool { return h.source.host == host }); i >= 0 {
		return d.holders[i]
	}
	return nil
}

// inquire asks the present peers who have not said whether they have the blob.
func (d *Download) inquire(now time.Time) {
	if d.Own != nil {
		d.copyOwn(now)
		return
	}
	peers := d.Peers()
	d.holders = slices.DeleteFunc(d.holders, func(h *holder) bool {
		gone := !slices.Contains(peers, h.source.host)
		if gone {
			d.takeBack(h)
		}
		return gone
	})
	for _, host := range peers {
		h := d.holder(host)
		if h == nil {
			h = &holder{source: d.service.source(host, d.object)}
			d.holders = append(d.holders, h)
		}
		// The transport delivers the question, but the peer may restart before its answer has come.
		if h.answer == 0 && d.unasked() && now.Sub(h.inquired) >= sourcePatience {
			d.takeBack(h)
			h.inquired = now
			d.ask(now, h, message{})
		}
	}
	d.choose(now)
}

// copyOwn checks and copies some more of a blob that this host has. All at once would hold the lock for too long.
func (d *Download) copyOwn(now time.Time) {
	const piecesAtOnce = 64
	for range piecesAtOnce {
		i := len(d.parts)
		if i == len(d.Own.pieces) {
			d.end(nil)
			return
		}
		piece := d.Own.read(i)
		if piece == nil {
			d.end(ErrUnavailable)
			return
		}
		d.parts, d.pieces = append(d.parts, bytes.Clone(piece.B)), append(d.pieces, d.Own.pieces[i])
		d.got.Add(d.Own.pieces[i])
		piece.Release()
	}
	d.service.transport.TickBy(now.Add(time.Millisecond))
}

func (d *Download) ask(now time.Time, h *holder, ask message) {
	ask.kind, ask.name, ask.serial = kindAsk, d.name, h.source.asked
	if d.Urgent {
		ask.manner |= urgent
	}
	if d.object != nil && ask.count == 0 && h.source.host == d.object.origin {
		ask.manner = fresh // so that it answers even if it has closed the object
	}
	for i := ask.first; i < ask.first+ask.count && ask.manner&fresh == 0; i++ {
		d.owed[i] = debt{h.source, now}
		h.source.owes++
	}
	for len(h.asks) > 0 && h.asks[0].Head == nil { // acknowledged
		h.asks = h.asks[1:]
	}
	m := d.service.prepare(h.source.host, ask)
	h.asks = append(h.asks, &m)
	d.service.transport.Send(now, &m)
}

// unasked reports whether some piece has neither come nor been asked for.
func (d *Download) unasked() bool {
	return d.object != nil || !d.chosen || len(d.askAgain) > 0 || len(d.parts) < d.want.pieces
}

// choose settles on the digest that most peers give, once most of them agree or all have had time to answer.
// They agree unless callers have let their states drift, or one is damaged. It gives up if no peer is left.
func (d *Download) choose(now time.Time) {
	if d.object != nil {
		return // only its origin makes a digest
	}
	possible, most := 0, 0
	for _, h := range d.holders {
		if h.answer == 0 || (h.answer == kindHave && (!d.chosen || h.digest == d.want)) {
			possible++
		}
		if alike := d.alike(h); !d.chosen && alike > most {
			d.want, most = h.digest, alike
		}
	}
	if possible == 0 {
		d.end(ErrUnavailable)
	}
	if most > 0 && (2*most > possible || now.Sub(d.described) >= answerTime) {
		d.chosen = true
	}
}

// alike counts the peers that have the same blob as h.
func (d *Download) alike(h *holder) (count int) {
	for _, other := range d.holders {
		if h.answer == kindHave && other.answer == kindHave && other.digest == h.digest {
			count++
		}
	}
	return count
}

// askMore asks a peer for the next few pieces in a row, and reports whether it had any to ask for.
func (d *Download) askMore(now time.Time, h *holder) bool {
	if h != nil && d.object != nil {
		return d.object.askMore(now, h)
	}
	if h == nil || !d.chosen || h.answer != kindHave || h.digest != d.want || !d.unasked() {
		return false
	}
	if len(d.askAgain) == 0 {
		for range min(askPieces, d.want.pieces-len(d.parts)) {
			d.askAgain, d.parts, d.pieces = append(d.askAgain, len(d.parts)), append(d.parts, nil), append(d.pieces, Piece{})
		}
	}
	first, count := d.askAgain[0], 0
	for count < min(askPieces, len(d.askAgain)) && d.askAgain[count] == first+count {
		count++
	}
	d.askAgain = d.askAgain[count:]
	h.source.expect(now)
	d.ask(now, h, message{first: first, count: count})
	return true
}

// takeBack withdraws all that a peer has been asked, so that others can be.
func (d *Download) takeBack(h *holder) {
	for _, m := range h.asks {
		d.service.transport.Cancel(m)
	}
	h.asks = nil
	d.forgive(func(owed debt) bool { return owed.by == h.source })
}

// forgive lets some of the pieces that are owed be asked for again.
func (d *Download) forgive(which func(debt) bool) {
	for i, owed := range d.owed {
		if which(owed) {
			d.settle(i)
			d.askAgain = append(d.askAgain, i)
		}
	}
	slices.Sort(d.askAgain)
}

// settle reports whether a piece was owed, which it no longer is.
func (d *Download) settle(i int) bool {
	owed, ok := d.owed[i]
	if ok {
		owed.by.owes--
		delete(d.owed, i)
	}
	return ok
}

// hear takes in a peer's answer.
func (d *Download) hear(now time.Time, h *holder, m message) {
	switch {
	case m.kind == kindPiece:
		d.store(h.source, m)
		return
	case h.answer == kindLack:
	case m.kind == kindLack, m.digest.pieces == 0, d.Dst != nil && m.digest.size != len(d.Dst):
		h.answer = kindLack
		d.takeBack(h)
	default:
		h.answer, h.digest = kindHave, m.digest
		if d.described.IsZero() {
			d.described = now
		}
	}
	d.choose(now)
}

// store keeps a piece that is missing. Its sender need not owe it: on a crowded link pieces come after they were taken back.
func (d *Download) store(from *source, m message) {
	if m.digest != d.want || m.first >= len(d.parts) || d.came.has(m.first) || m.offset+len(m.body) > d.want.size {
		return
	}
	if !d.settle(m.first) {
		d.askAgain = slices.DeleteFunc(d.askAgain, func(i int) bool { return i == m.first })
	}
	d.came.add(m.first)
	if d.Dst != nil {
		copy(d.Dst[m.offset:], m.body)
	} else {
		d.parts[m.first] = bytes.Clone(m.body)
	}
	from.sent++
	d.pieces[m.first] = Piece{m.offset, len(m.body), codec.Hash(m.first, m.body)}
	d.got.Add(d.pieces[m.first])
	switch {
	case d.got == d.want:
		d.end(nil)
	case d.got.pieces == d.want.pieces:
		d.end(ErrUnavailable)
	}
}
