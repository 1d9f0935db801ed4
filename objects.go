package braid

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/braid-net/braid/internal/host/onset"
	"github.com/braid-net/braid/internal/host/parcel"
	"github.com/braid-net/braid/internal/host/transfer"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

// A published version and a copy of files are both a transfer.Object. Its origin has a stream to each receiver,
// on which it sends one invitation and hears reports, in JSON. Either end gives up by aborting the stream.

const (
	// publishPort is always open, so that subscribers are in place when the first version comes.
	publishPort, copyPort = 0, 3

	reportEvery = 200 * time.Millisecond
	redialEvery = 200 * time.Millisecond
	// objectPatience is how long the other end may be silent before what is kept for it is let go.
	objectPatience = time.Minute
	maxInvitation  = 256 << 20 // it lists a copy's files
	maxReport      = 64 << 10
)

// objects is what an endpoint knows of them, besides what its transfer.Service does.
type objects struct {
	changed   broadcast
	published map[string]*publication
	waiting   map[*talk]string     // subscribers, and for which name
	landing   map[*talk]string     // copies that are coming, and to which path
	starts    *onset.Receiver      // it has this host's clock for the copies that it sends, too
	swept     map[string]time.Time // by folder of histories
}

type invitation struct {
	ID    uint64      `json:"id"`
	Size  int         `json:"size"`
	Peers []mesh.Host `json:"peers"`
	Party mesh.Party  `json:"party,omitzero"`

	Version uint64 `json:"version,omitempty"`
	Error   string `json:"error,omitempty"` // why that version cannot be had

	To       string          `json:"to,omitempty"`
	Files    parcel.Manifest `json:"files,omitzero"`
	Confirms bool            `json:"confirms,omitempty"` // the origin answers each report
	Start    onset.Start     `json:"start,omitempty"`    // with what this receiver has reported in earlier tries
	Age      onset.Age       `json:"age,omitzero"`
}

// rejoinder is what a copy's origin answers to a report.
type rejoinder struct {
	Clock time.Duration `json:"clock"` // the report's
	Age   onset.Age     `json:"age"`
	Ready bool          `json:"ready,omitempty"` // so was the report, and the origin still wants the copy
}

type report struct {
	Held      int64         `json:"held"`
	Resumed   bool          `json:"resumed,omitempty"`
	Holder    uint64        `json:"holder,omitempty"`     // see parcel.Manifest
	Clock     time.Duration `json:"clock,omitempty"`      // what a copy's receiver reads on its own
	Start     onset.Start   `json:"start,omitempty"`      // all that it knows of that copy's
	StalledMS int64         `json:"stalled_ms,omitempty"` // how long its disk has hung
	Ready     bool          `json:"ready,omitempty"`      // to give the copy its name
	Done      bool          `json:"done,omitempty"`
	Error     string        `json:"error,omitempty"`
}

// talk is one end of such a stream.
type talk struct {
	*Conn
	peer     mesh.Host
	patience time.Duration // with silence; 0 for no end
	limit    io.LimitedReader
	decoder  *json.Decoder

	// For a receiver's next report.
	object  atomic.Pointer[transfer.Object]
	resumed atomic.Bool
	arrival atomic.Pointer[onset.Arrival] // only for a copy
	disk    parcel.Watch

	committing atomic.Bool // a receiver is giving a copy its name

	// What a receiver has heard since the invitation.
	unanswered atomic.Int64  // reports since the origin last spoke
	confirmed  chan struct{} // the origin has answered Ready
}

func newTalk(c *Conn, patience time.Duration) *talk {
	t := &talk{Conn: c, peer: c.stream.Peer(), patience: patience, confirmed: make(chan struct{}, 1)}
	t.limit.R, t.decoder = t, json.NewDecoder(&t.limit)
	return t
}

func (t *talk) Read(p []byte) (int, error) {
	if t.patience > 0 {
		t.SetReadDeadline(time.Now().Add(t.patience))
	}
	return t.Conn.Read(p)
}

func (t *talk) hear(message any, most int64) error {
	t.limit.N = most
	return t.decoder.Decode(message)
}

// say leaves it to hear to find that the stream has broken.
func (t *talk) say(message any) { _ = json.NewEncoder(t).Encode(message) }

// serveTalks serves each stream that comes, until the listener is closed.
func serveTalks(l *Listener, serve func(*talk)) {
	for {
		c, err := l.Accept()
		if err != nil {
			return
		}
		go func() {
			t := newTalk(c.(*Conn), objectPatience)
			defer t.Abort()
			serve(t)
		}()
	}
}

// serveObjects readies the endpoint for them, until it is closed.
func (e *Endpoint) serveObjects() {
	l := &Listener{endpoint: e, addr: e.Addr()}
	e.driver.Do(func(time.Time) {
		e.objects = objects{published: map[string]*publication{}, waiting: map[*talk]string{}, landing: map[*talk]string{},
			starts: onset.NewReceiver(onset.SinceBoot(l.addr.String())), swept: map[string]time.Time{}}
		e.core.Collectives.Transfers().Offload = e.offload
		l.listener = e.core.Streams.ListenOwn()
		l.listener.Notify = l.changed.send
	})
	e.running.Go(func() {
		serveTalks(l, e.serveSubscriber)
		e.driver.Do(func(time.Time) {
			for name := range e.objects.published {
				e.withdrawLocked(name)
			}
		})
	})
	e.running.Go(e.finishCommits)
}

func (e *Endpoint) offload(work func(), done func(time.Time)) {
	go func() {
		work()
		e.driver.Do(done)
	}()
}

func checkObjectSize(size int64) error {
	if size < 0 || size > transfer.MaxObject {
		return fmt.Errorf("%d bytes is not between 0 and 16 TiB", size)
	}
	return nil
}

// originateLocked makes this host the origin of a new object.
func (e *Endpoint) originateLocked(r io.ReaderAt, size int64, party mesh.Party) (*transfer.Object, invitation, error) {
	if err := checkObjectSize(size); err != nil {
		return nil, invitation{}, err
	}
	i := invitation{ID: rand.Uint64() | 1, Size: int(size), Party: party}
	o := e.core.Collectives.Transfers().Offer(i.ID, r, i.Size)
	o.Notify, o.Party = e.objects.changed.send, party
	return o, i, nil
}

// invite tells one of an object's receivers to begin.
func (t *talk) invite(o *transfer.Object, i invitation, receivers []mesh.Host) {
	i.Peers = peersOf(t.peer, receivers)
	text, _ := json.Marshal(i)                                               // plain data cannot fail
	if _, err := t.Write(text); err == nil && len(text) < wire.ChunkSize/4 { // pieces would overtake a longer one, and be dropped
		t.endpoint.driver.Do(func(time.Time) { o.Push(t.peer) })
	}
}

// peersOf returns whom a receiver fetches from: all at its own site, and one at each other.
func peersOf(h mesh.Host, receivers []mesh.Host) (peers []mesh.Host) {
	var sites [mesh.MaxSites][]mesh.Host
	for _, r := range receivers {
		if !slices.Contains(sites[r.Site], r) {
			sites[r.Site] = append(sites[r.Site], r)
		}
	}
	for site, hosts := range sites {
		if mesh.Site(site) == h.Site {
			peers = append(peers, hosts...)
		} else if len(hosts) > 0 {
			peers = append(peers, hosts[int(h.ID)%len(hosts)])
		}
	}
	return peers
}

// heed has a receiver listen to all that follows the invitation. The result ends when the origin hangs up.
func (t *talk) heed(ctx context.Context) context.Context {
	ctx, cancel := context.WithCancelCause(ctx)
	go func() {
		for r := (rejoinder{}); t.hear(&r, maxReport) == nil; r = (rejoinder{}) {
			t.unanswered.Store(0)
			if a := t.arrival.Load(); a != nil && r.Clock != 0 {
				a.Narrow(r.Clock, r.Age)
			}
			if r.Ready && len(t.confirmed) == 0 {
				t.confirmed <- struct{}{}
			}
		}
		cancel(transfer.ErrWithdrawn)
	}()
	return ctx
}

// keepReporting has a receiver report until ctx ends.
func (t *talk) keepReporting(ctx context.Context) {
	for rest(ctx, reportEvery) {
		r := report{Resumed: t.resumed.Load(), StalledMS: t.disk.Stalled().Milliseconds()}
		if o := t.object.Load(); o != nil {
			t.endpoint.driver.Do(func(time.Time) { r.Held = int64(o.Held()) })
		}
		t.unanswered.Add(1)
		t.ask(r)
	}
}

// ask says a report. For a copy, its answer will narrow down the start.
func (t *talk) ask(r report) {
	if a := t.arrival.Load(); a != nil {
		r.Clock, r.Start = t.endpoint.objects.starts.Now(), a.Mark().Start
	}
	t.say(r)
}

// rest reports false if ctx ends first.
func rest(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
		return ctx.Err() == nil
	case <-ctx.Done():
		return false
	}
}

// fetch returns once the storage holds the whole object. It goes on passing pieces on until release is called, which it must be in any case.
func (t *talk) fetch(ctx context.Context, i invitation, into Storage, kept []transfer.Piece) (release func(), err error) {
	e := t.endpoint
	for {
		var own, twin *transfer.Object
		e.driver.Do(func(now time.Time) {
			service, hosts := e.core.Collectives.Transfers(), e.core.Hosts()
			twin = service.Object(i.ID)
			if twin == nil && t.peer != e.core.Self() {
				peers := slices.DeleteFunc(i.Peers, func(h mesh.Host) bool { return int(h.Site) >= len(hosts) || int(h.ID) >= hosts[h.Site] })
				own = service.Receive(now, i.ID, into, i.Size, t.peer, peers, kept)
				own.Notify, own.Party = e.objects.changed.send, i.Party
			}
		})
		t.object.Store(cmp.Or(own, twin))
		t.resumed.Store(len(kept) > 0)
		switch {
		case own != nil:
			return func() { e.closeObject(own) }, e.awaitObject(ctx, own)
		case twin == nil:
			return func() {}, transfer.ErrWithdrawn
		}
		if over, err := e.copyTwin(ctx, twin, into); over {
			return func() {}, err
		}
	}
}

// copyTwin takes an object from another that has it open on this host. It is not over if that one fails first.
func (e *Endpoint) copyTwin(ctx context.Context, twin *transfer.Object, into Storage) (over bool, err error) {
	e.driver.Do(func(time.Time) { twin.Skim() })
	ended := e.await(ctx, &e.objects.changed, func(time.Time) bool {
		if twin.Whole() && twin.Err() == nil {
			twin.CopyTo(into, func(unwritten error) {
				over, err = true, unwritten
				e.objects.changed.send()
			})
		}
		return twin.Whole() || twin.Err() != nil
	})
	if ended != nil {
		return true, ended
	}
	e.awaitStorage(func() bool { return over || (twin.Err() != nil && twin.Idle()) })
	return over, err
}

func (e *Endpoint) awaitObject(ctx context.Context, o *transfer.Object) (failure error) {
	ended := e.await(ctx, &e.objects.changed, func(time.Time) bool {
		failure = o.Err()
		return o.Whole() || failure != nil
	})
	return cmp.Or(ended, failure)
}

// closeObject returns once the object's storage is no longer used.
func (e *Endpoint) closeObject(o *transfer.Object) {
	e.awaitStorage(func() bool {
		o.Close()
		return o.Idle()
	})
}

// awaitStorage is await, for reads and writes, which even the endpoint's end does not cut short.
func (e *Endpoint) awaitStorage(done func() bool) {
	e.driver.Lock()
	defer e.driver.Unlock()
	for !done() {
		wake := e.objects.changed.next()
		e.driver.Unlock()
		<-wake
		e.driver.Lock()
	}
}
