package workers

import (
	"time"

	"github.com/braid-net/braid/internal/proto/wire"
)

// Reader passes the frames of one connection to the endpoint, in order and a burst at a time. It is for one goroutine.
type Reader struct {
	pool    *Pool
	deliver func(time.Time, *wire.Frame)
	frames  []*wire.Frame // of the burst that is being read
	burst   []*wire.Frame // and of the one before
	left    bool          // that has been left at the desk
	done    chan (<-chan struct{})
}

// NewReader returns a reader that calls deliver with the driver locked.
func (p *Pool) NewReader(deliver func(time.Time, *wire.Frame)) *Reader {
	return &Reader{pool: p, deliver: deliver, done: make(chan (<-chan struct{}), 1)}
}

// Add keeps a frame until its burst ends.
func (r *Reader) Add(f *wire.Frame) { r.frames = append(r.frames, f) }

// EndBurst has the frames delivered, in one turn of the lock. It returns late if the workers have fallen behind.
// Unless the reader is behind, it goes on to the first tasks, whose chunks are in its core's cache.
func (r *Reader) EndBurst(behind bool) {
	r.Wait()
	r.frames, r.burst = r.burst[:0], r.frames
	p := r.pool
	if p.rush.on.Load() {
		r.left = true
		p.turns <- r.atDesk
		return
	}
	w, relief := r.takeTurn(behind)
	if w != nil {
		w.run()
		p.exchange(w, false)
	}
	await(relief)
}

// Wait returns once the bursts that have ended have been delivered.
func (r *Reader) Wait() {
	if r.left {
		r.left = false
		await(<-r.done)
	}
}

func (r *Reader) takeTurn(behind bool) (w *worker, relief <-chan struct{}) {
	p := r.pool
	p.writers.Hold()
	defer p.writers.Release(behind)
	now := Lock(p.driver)
	defer p.driver.Unlock()
	r.deliverLocked(now)
	if _, arrived := p.engine.Tasks(); arrived > 0 && !behind && len(p.idle) > 0 {
		w = p.hire()
		p.take(w, min(arrived, tasksEach))
	}
	return w, p.relief()
}

func (r *Reader) atDesk(now time.Time) {
	r.deliverLocked(now)
	r.done <- r.pool.relief()
}

func (r *Reader) deliverLocked(now time.Time) {
	for _, f := range r.burst {
		r.deliver(now, f)
	}
	clear(r.burst)
}

func await(relief <-chan struct{}) {
	if relief != nil {
		<-relief
	}
}
