package sim

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/host/transfer"
	"github.com/braid-net/braid/internal/lab/known"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

// resume has a receiver begin with about half the pieces, which may be of another version.
func (s *spread) resume(m *machine, draw *rand.Rand, stale bool) {
	var hosts []mesh.Host
	for _, other := range s.receivers {
		hosts = append(hosts, other.host())
	}
	var kept []transfer.Piece
	p, shelf, buffer := m.process, s.shelves[m], make([]byte, wire.ChunkSize)
	shelf.spoilt = stale
	for at := 0; at < s.size; at += wire.ChunkSize {
		if draw.IntN(2) == 0 {
			shelf.stored[int64(at)] = !stale
			piece, _ := transfer.ReadPiece(shelf, buffer[:min(wire.ChunkSize, s.size-at)], at)
			kept = append(kept, piece)
		}
	}
	p.run(func() {
		o := s.service(p).Receive(p.now(), s.id, shelf, s.size, s.origin.machine.host(), hosts, kept)
		s.objects[p], o.Notify = o, func() { s.judge(p) }
	})
	s.origin.after(0, s.objects[s.origin].Skim)
}

func TestWhatOneReceiverKeptOfAnotherVersionFailsNoOther(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			draw, each := rand.New(rand.NewPCG(seed, 0)), 1+int(seed%2)
			s := begin(t, cluster(3, 1, each))
			s.wait(2 * time.Second)
			origin := s.hostAt[0][0]
			object := s.offer(origin.process, 6e6, s.others(origin, each))
			var stale []*machine
			for n, m := range object.receivers {
				switch kind := draw.IntN(3); {
				case n == 0 || kind == 0:
					stale = append(stale, m)
					object.resume(m, draw, true)
				case kind == 1:
					object.resume(m, draw, false)
				}
			}
			for _, m := range stale { // each begins again with nothing, while the others may still have theirs
				s.await(patience, func() error {
					object.invite()
					if o := object.objects[m.process]; o.Err() == nil || !o.Idle() {
						return fmt.Errorf("%v has not found that its pieces are stale", m)
					}
					return nil
				})
				delete(object.objects, m.process)
				clear(object.shelves[m].stored)
				object.shelves[m].spoilt = false
			}
			s.await(patience, object.pending)
			for _, m := range object.receivers {
				o := object.objects[m.process]
				s.expect(o != nil && o.Whole(), "a receiver has no copy")
			}
			s.check()
		})
	}
}

func TestAReceiverThatResumesDoesNotWaitForANewNeighbour(t *testing.T) {
	known.Issue(t, "resumer-waits-for-a-new-neighbour", "beside a new neighbour, the last tenth took")
	lastTenth := func(hosts int) time.Duration {
		s := begin(t, cluster(2, 1, 2))
		s.wait(2 * time.Second)
		origin := s.hostAt[0][0]
		object := s.offer(origin.process, 60e6, s.hostAt[1][:hosts])
		resumer, start := object.receivers[0], s.now
		for at := 0; at < object.size; at += wire.ChunkSize {
			object.shelves[resumer].stored[int64(at)] = at < object.size/10*9
		}
		s.await(patience, func() error {
			object.invite()
			if o := object.objects[resumer.process]; o == nil || !o.Whole() {
				return fmt.Errorf("%v has no copy", resumer)
			}
			return nil
		})
		return s.now - start
	}
	if alone, beside := lastTenth(1), lastTenth(2); beside > alone*3/2 {
		t.Errorf("beside a new neighbour, the last tenth took %v, and alone %v", beside, alone)
	}
}
