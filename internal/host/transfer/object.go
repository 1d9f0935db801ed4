package transfer

import (
	"encoding/binary"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/braid-net/braid/internal/host/transport"
	"github.com/braid-net/braid/internal/proto/fifo"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

const (
	// MaxObject is the most bytes that an object may have. A host keeps about 100 bytes of tables for each MB.
	MaxObject = 16 << 40

	objectKind = 0 // of a Name, whose Job is then the object's ID

	// News of what a host holds is a list of words: a number (4), and for 64 pieces which it holds (8), and which it has at least asked for (8).
	wordSize  = 20
	newsWords = 50 // fit one packet
	// newsDelay lets one message tell of several pieces.
	newsDelay = 10 * time.Millisecond
	// gapForEachPair is about how often one pair of receivers has news, on a link where that is a notable part of the bytes.
	gapForEachPair = 30 * time.Millisecond
	// maxUnheard bounds the news that waits for a peer that has died. Further news is gathered until there is room.
	maxUnheard = 32
)

var (
	// ErrChanged means that an object's bytes are no longer those that were hashed.
	ErrChanged = errors.New("the data changed while it was being sent")
	// ErrWithdrawn means that an object was closed, here or at its origin.
	ErrWithdrawn = errors.New("the data is no longer offered")
)

// Storage is where a receiver keeps an object. It is used by several goroutines at once.
type Storage interface {
	io.ReaderAt
	io.WriterAt
}

// Object is one host's copy of a blob that its origin sends to many. Receivers pass on each piece as soon as it has come.
//
// The origin reads nothing ahead. It sends each piece once, to whoever asks first, and hashes it as it goes. Only then
// has it a digest, and takes requests for particular pieces. So its links carry nothing twice while anything is new.
type Object struct {
	// Notify, if set, is called when the object has become whole, has failed, or has become idle after that. It must not call back.
	Notify func()
	// Verify, if set, is asked at the origin once it has read everything, and may block. If it fails, so does the
	// object, and no receiver is given the digest. It is for finding a change that the reader does not report.
	Verify func(read Digest) error
	// Party is whose share of the links its pieces take. Unless the cluster file gives that a weight, they are background traffic.
	Party mesh.Party

	service      *Service
	name         Name
	size, pieces int
	reader       io.ReaderAt
	listeners    []*listener
	busy         int              // reads and writes under way
	tasks        fifo.Queue[task] // and waiting
	err          error

	held     bitset
	checks   []uint32 // by piece, a part of its hash: enough to keep damage from spreading. The digest has the last word
	sum      Digest   // of those held
	final    Digest   // zero until the origin has read it all
	unread   int      // the first piece that the origin has not begun to read
	skimming bool

	*receiver // nil at the origin
}

// listener is a peer that is told which pieces this host holds.
type listener struct {
	host    mesh.Host
	untold  agenda
	due     bool // it is owed a message, even an empty one
	told    int  // messages, in all
	unheard int  // those not yet acknowledged
	reading int  // pieces that are being read for it

	quietUntil time.Time // see newsGap
}

// Offer makes this host the origin of an object, whose ID must be drawn at random. It borrows r until the object is closed and idle.
func (s *Service) Offer(id uint64, r io.ReaderAt, size int) *Object {
	pieces := max((size+wire.ChunkSize-1)/wire.ChunkSize, 1)
	o := &Object{Notify: func() {}, service: s, name: Name{Job: id}, size: size, pieces: pieces, reader: r, checks: make([]uint32, pieces)}
	s.objects = append(s.objects, o)
	return o
}

// Receive starts to fetch an object that this host does not have open, from its origin and from other receivers. Those that
// begin later need not be listed. kept is the pieces that are in the storage from an earlier try.
func (s *Service) Receive(now time.Time, id uint64, into Storage, size int, origin mesh.Host, others []mesh.Host, kept []Piece) *Object {
	o, self := s.Offer(id, into, size), s.transport.Self()
	o.unread = o.pieces
	d := &Download{service: s, name: o.name, object: o, owed: map[int]debt{}}
	d.Peers, d.Ended = func() []mesh.Host { return o.peers }, func() {}
	o.receiver = &receiver{download: d, writer: into, origin: origin, keptCount: len(kept), progressed: now,
		rand: rand.New(rand.NewPCG(id, uint64(self.Site)<<16|uint64(self.ID)))}
	for _, p := range kept {
		i := p.Offset / wire.ChunkSize
		d.came.add(i)
		o.taken.add(i)
		o.kept.add(i)
		o.hold(now, i, p.Hash)
	}
	for _, h := range slices.Concat([]mesh.Host{origin}, others) {
		if h != self {
			o.meet(h)
		}
	}
	s.downloads = append(s.downloads, d)
	d.inquire(now)
	o.review(now)
	first := d.holder(origin)
	first.answer = kindHolds // which saves a round trip
	s.keepBusy(now, first.source)
	s.transport.TickBy(now.Add(downloadTick))
	return o
}

// Object returns the object with an ID, or nil if none is open.
func (s *Service) Object(id uint64) *Object {
	if i := slices.IndexFunc(s.objects, func(o *Object) bool { return o.name.Job == id }); i >= 0 {
		return s.objects[i]
	}
	return nil
}

// Held returns how many of the object's bytes have been stored, or at its origin read.
func (o *Object) Held() int { return o.sum.size }

// Whole reports whether every piece is held, and they add up to the origin's digest.
func (o *Object) Whole() bool { return o.sum.pieces == o.pieces && o.sum == o.final }

// Digest returns the origin's, once the object is whole.
func (o *Object) Digest() Digest { return o.final }

// Err returns why the object is closed, if it is.
func (o *Object) Err() error { return o.err }

// Idle reports whether nothing is being read or written.
func (o *Object) Idle() bool { return o.busy == 0 }

// Close stops fetching the object, and passing it on.
func (o *Object) Close() { o.fail(ErrWithdrawn) }

func (o *Object) fail(err error) {
	if o.err != nil {
		return
	}
	s := o.service
	s.objects = slices.DeleteFunc(s.objects, func(other *Object) bool { return other == o })
	s.dropUploads(func(u *upload) bool { return u.name.blob == o.name })
	o.err, o.listeners, o.tasks = err, nil, fifo.Queue[task]{}
	o.stopFetching()
	o.Notify()
}

func (o *Object) stopFetching() {
	if s := o.service; o.receiver != nil {
		o.download.Cancel()
		s.sources = slices.DeleteFunc(s.sources, func(source *source) bool { return source.object == o })
	}
}

// deliverToObject takes a message about an object.
func (s *Service) deliverToObject(now time.Time, from mesh.Host, m message) transport.Verdict {
	o := s.Object(m.name.Job)
	if o == nil {
		// A mere question gets no answer, unless it is for the origin. A receiver may be about to begin, and will then ask in its turn.
		if m.kind == kindAsk && (m.count > 0 || m.manner&fresh != 0) && len(s.uploads[from]) < maxUploads {
			s.upload(now, from, message{kind: kindLack, name: m.name}, nil)
		}
		return transport.Used
	}
	l := o.meet(from)
	switch {
	case m.kind == kindAsk && m.count == 0:
		o.retell(l)
	case m.kind == kindAsk && len(s.uploads[from])+l.reading >= maxUploads:
		return transport.Refused
	case m.kind == kindAsk:
		o.send(l, m)
	case o.receiver != nil && !o.download.done:
		o.hear(now, from, m)
	}
	if l.due {
		s.transport.TickBy(now)
	}
	return transport.Used
}

// meet returns a peer's listener. A new peer is also one to fetch from.
func (o *Object) meet(h mesh.Host) *listener {
	if i := slices.IndexFunc(o.listeners, func(l *listener) bool { return l.host == h }); i >= 0 {
		return o.listeners[i]
	}
	l := &listener{host: h}
	o.listeners = append(o.listeners, l)
	if o.receiver != nil {
		o.peers = append(o.peers, h)
	}
	return l
}

// retell has a peer told all that this host holds.
func (o *Object) retell(l *listener) {
	l.due = true
	for w, bits := range o.held {
		if bits != 0 && o.receiver != nil {
			l.untold.add(w)
		}
	}
}

// startAgain forgets what a peer held before it restarted.
func (o *Object) startAgain(now time.Time, peer mesh.Host) {
	if o.receiver == nil {
		return
	}
	if h := o.download.holder(peer); h != nil {
		o.service.giveUpOn(h.source)
		o.service.transport.TickBy(now)
	}
}

// newsGap returns the least time between two pieces of news for a peer at a site. Every receiver
// here tells every one there, so a link's news would otherwise grow with the square of their number.
func (o *Object) newsGap(site mesh.Site) time.Duration {
	if o.receiver == nil || site == o.service.transport.Self().Site {
		return 0
	}
	pairs := 0
	for _, l := range o.listeners {
		if l.host.Site == site {
			pairs += max(o.turns, 1)
		}
	}
	return min(time.Duration(pairs-1)*gapForEachPair, queueTime)
}

// tell sends the news that peers are owed.
func (o *Object) tell(now time.Time) {
	for _, l := range o.listeners {
		if !l.due && now.Before(l.quietUntil) {
			o.service.transport.TickBy(l.quietUntil)
			continue
		}
		for (l.due || len(l.untold.words) > 0) && l.unheard < maxUnheard {
			l.quietUntil = now.Add(o.newsGap(l.host.Site))
			l.told++
			news := message{kind: kindHolds, name: o.name, digest: o.final, first: l.told}
			if o.Whole() {
				news.kind, l.untold = kindHave, agenda{}
			}
			for range min(len(l.untold.words), newsWords) {
				w := l.untold.take(0)
				kept := o.kept.word(w)
				news.body = wire.AppendU64s(binary.BigEndian.AppendUint32(news.body, uint32(w)), o.held.word(w)&^kept, o.taken.word(w)&^kept)
			}
			o.service.upload(now, l.host, news, nil).news = l
			l.due, l.unheard = false, l.unheard+1
		}
	}
}
