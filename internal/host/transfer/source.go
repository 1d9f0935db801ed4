package transfer

import (
	"math"
	"slices"
	"time"

	"github.com/braid-net/braid/internal/host/transport"
	"github.com/braid-net/braid/internal/proto/mesh"
)

const (
	downloadTick = 100 * time.Millisecond
	// answerTime is how long after the first answer the others are waited for: a few round trips.
	answerTime = 600 * time.Millisecond
	// A peer is kept busy with as many pieces as it sent in the last sourceWindow. So no rate
	// is configured, a fast peer is asked for more, and a slow one does not hold up the end for long.
	sourceWindow = 600 * time.Millisecond
	leastPieces  = 2 * askPieces
	// sourcePatience is how long a peer may send nothing before others are asked instead.
	sourcePatience = 2 * time.Second
)

// source is one peer, as the sender of one object, or of all the other blobs that this host fetches.
type source struct {
	host          mesh.Host
	owes          int // pieces
	heard         time.Time
	window        time.Time // when the present one began
	earlier, sent int       // pieces that came in the last window, and in this

	// An object's pieces are numbered as they are asked for. Those after the last that has come are on their way, or
	// queued. Those before it are being repaired, and take no room on the link.
	object      *Object
	asked, seen int
}

func (s *source) busy() bool { return s.owes > 0 || s.asked > s.seen }

// expect comes before each ask for pieces.
func (s *source) expect(now time.Time) {
	if !s.busy() {
		s.heard = now
	}
}

func (s *source) rollWindow(now time.Time) {
	if now.Sub(s.window) >= sourceWindow {
		s.window, s.earlier, s.sent = now, s.sent, 0
	}
}

func (s *source) mayOwe() int { return min(max(leastPieces, s.earlier, 2*s.sent), maxUploads) }

func (s *source) hasRoom() bool { return s.object != nil || s.owes+askPieces <= s.mayOwe() } // see Object.window

func (s *Service) source(h mesh.Host, o *Object) *source {
	i := slices.IndexFunc(s.sources, func(other *source) bool { return other.host == h && other.object == o })
	if i < 0 {
		i, s.sources = len(s.sources), append(s.sources, &source{host: h, object: o})
	}
	return s.sources[i]
}

// snapshot returns the downloads, for a loop in which some may end.
func (s *Service) snapshot() []*Download { return slices.Clone(s.downloads) }

// hear passes an answer to the downloads of its blob.
func (s *Service) hear(now time.Time, from mesh.Host, m message) {
	for _, d := range s.snapshot() {
		if h := d.holder(from); h != nil && d.name == m.name {
			d.hear(now, h, m)
		}
	}
	for _, source := range s.sources {
		if source.host == from && source.object == nil && m.kind == kindPiece {
			source.heard = now // even if it is a copy: what the peer still owes may be waiting behind it
		}
		if source.host == from || m.kind != kindPiece {
			s.keepBusy(now, source)
		}
	}
}

func (s *Service) keepBusy(now time.Time, source *source) {
	for _, d := range s.downloads {
		source.rollWindow(now)
		if !source.hasRoom() {
			return
		}
		for h := d.holder(source.host); d.object == source.object && source.hasRoom() && d.askMore(now, h); {
		}
	}
}

// giveUpOn takes back all that a silent peer owes. It must describe a blob again before it is asked for more.
func (s *Service) giveUpOn(source *source) {
	source.seen = source.asked
	for _, d := range s.downloads {
		if h := d.holder(source.host); h != nil && h.source == source && h.answer != kindLack && h.answer != 0 {
			d.takeBack(h)
			*h = holder{source: source}
		}
	}
}

// patience is longer with a peer that may be giving way to steps.
func (s *Service) patience(with *source) time.Duration {
	table, path := s.transport.Access.Table, []mesh.Site{with.host.Site, s.transport.Self().Site}
	if int(with.host.Site) < len(table) && !math.IsInf(table.BackgroundRate(path, 1), 1) {
		return sourcePatience + transport.LongestYield
	}
	return sourcePatience
}

func (s *Service) tickDownloads(now time.Time) {
	if len(s.downloads) == 0 {
		s.sources = nil
		return
	}
	for _, source := range s.sources {
		if source.busy() && now.Sub(source.heard) >= s.patience(source) {
			s.giveUpOn(source)
		}
	}
	for _, d := range s.snapshot() {
		d.inquire(now)
		if d.object != nil {
			d.object.review(now)
		}
	}
	for _, source := range s.sources {
		s.keepBusy(now, source)
	}
	s.transport.TickBy(now.Add(downloadTick))
}
