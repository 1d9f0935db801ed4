package agent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/braid-net/braid"
)

const (
	// leastStay is how long an agent may stay for other hosts, however short its ranks' timeouts, or urgent its operator.
	leastStay = 5 * time.Second
	// UsualTimeout is PyTorch's default. It is for hosts that only send messages or forward, and so never hear of one.
	UsualTimeout = 30 * time.Minute
)

// ErrCommandEnded, as the cause of a context's end, tells [Run] that the ranks are not coming back. Each is then cleared away as
// one that has gone, so that the other sites hear of it. Otherwise they are handed over or cut off, and may go on with the host's next agent.
var ErrCommandEnded = errors.New("the agent's command has ended")

// ending is what the agent needs in order to stop with nothing lost.
type ending struct {
	ranks, sending  sync.WaitGroup
	conns, outgoing sync.Map              // the ranks' connections; and the socket of each stream that is being sent
	delivering      sync.Map              // such streams that have been closed
	paused          sync.Map              // the library's jobs that have been handed over
	lost            atomic.Pointer[error] // why such a stream broke, with bytes left in its socket

	mu      sync.Mutex    // a leaf
	timeout time.Duration // the longest that a rank has named
	waiting time.Duration // the shortest of those that are waiting for the next agent; zero if none is
}

func (e *ending) track(conn *net.UnixConn) (gone func()) {
	e.conns.Store(conn, nil)
	e.ranks.Add(1)
	return func() {
		e.conns.Delete(conn)
		e.ranks.Done()
	}
}

func (e *ending) hasRanks() bool { return hasAny(&e.conns) }

func hasAny(m *sync.Map) bool {
	for range m.Range {
		return true
	}
	return false
}

func (e *ending) note(timeout time.Duration) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.timeout = max(e.timeout, timeout)
}

// stay returns how long other hosts may be waiting for this one.
func (e *ending) stay() time.Duration {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.timeout == 0 {
		return UsualTimeout
	}
	return max(e.timeout, leastStay)
}

// noteWaiting is for a rank that goes on with the next agent.
func (e *ending) noteWaiting(r *rank) {
	timeout := cmp.Or(time.Duration(r.timeout.Load()), e.stay())
	e.mu.Lock()
	defer e.mu.Unlock()
	e.waiting = min(cmp.Or(e.waiting, timeout), timeout)
}

// lastStay is stay, once the ranks have gone. If some are waiting for the next agent, that needs most of their time.
func (e *ending) lastStay() time.Duration {
	e.mu.Lock()
	waiting := e.waiting
	e.mu.Unlock()
	return cmp.Or(waiting/4, e.stay())
}

// Run is [Serve], but then stays until other hosts have all that this one owes them, and closes the endpoint. It stays for no
// longer than its ranks' timeout, or a quarter of that once it has handed them over, their messages have arrived and all hosts know so, and hardly longer than hurry lasts. If it gives up, the error names the hosts.
// An agent whose place another process has taken stops by itself, once its ranks have gone.
// It calls finish first, for the endpoint's other users to hand over what they have.
func Run(ctx, hurry context.Context, ln *net.UnixListener, endpoint *braid.Endpoint, log *slog.Logger, finish func(context.Context) error) error {
	a := &agent{endpoint: endpoint, log: log, folder: filepath.Dir(ln.Addr().String()), jobs: map[string]*job{}}
	questions, err := endpoint.Listen(askPort)
	if err != nil {
		return err
	}
	ctx, end := context.WithCancelCause(ctx)
	defer end(nil)
	go func() {
		if errors.Is(a.answerQuestions(questions), braid.ErrReplaced) {
			for a.ending.hasRanks() && sleep(ctx, 100*time.Millisecond) { // their next calls tell them why
			}
			end(braid.ErrReplaced)
		}
	}()
	err = a.serve(ctx, ln)
	a.finishHandover(hurry)
	stay, earliest := a.ending.lastStay(), time.Now().Add(leastStay)
	staying, giveUp := context.WithTimeout(context.Background(), stay)
	defer giveUp()
	defer context.AfterFunc(hurry, func() { time.AfterFunc(time.Until(earliest), giveUp) })()
	err = errors.Join(err, finish(staying), a.finishMessages(staying), endpoint.Shutdown(staying, stay))
	if lost := a.ending.lost.Load(); lost != nil && context.Cause(ctx) == ErrCommandEnded {
		err = errors.Join(err, fmt.Errorf("a message was not delivered: %w", *lost))
	}
	return err
}

// seeRanksOff hands over ranks that live on. It reads what the ranks of a command that has ended said last, and waits until they have been cleared away.
func (a *agent) seeRanksOff(ended context.Context) {
	if context.Cause(ended) != ErrCommandEnded {
		a.handOver()
		return
	}
	for conn := range a.ending.conns.Range {
		closeRead(conn.(net.Conn))
	}
	ctx, cancel := context.WithTimeout(context.Background(), min(a.ending.stay(), longestPatience))
	defer cancel()
	a.await(ctx, &a.ending.ranks, func() string { return "the news that this host's ranks have gone" })
}

// finishHandover waits for what the ranks' last quarter of a timeout must not cut short. A rank that has exited cannot send its messages again.
func (a *agent) finishHandover(hurry context.Context) {
	ctx, cancel := context.WithTimeout(hurry, a.ending.stay())
	defer cancel()
	a.announcePauses(ctx)
	var delivering sync.WaitGroup
	delivering.Go(func() {
		for a.ending.lastStay() < a.ending.stay() && a.ending.hasMessagesUnderWay() && sleep(ctx, 10*time.Millisecond) {
		}
	})
	a.await(ctx, &delivering, func() string { return "the messages of ranks that have gone" })
}

func (e *ending) hasMessagesUnderWay() bool {
	e.forgetDelivered()
	return hasAny(&e.outgoing) || hasAny(&e.delivering)
}

func (e *ending) noteClosed(stream *braid.Conn) {
	e.forgetDelivered()
	e.delivering.Store(stream, nil)
}

func (e *ending) forgetDelivered() {
	for stream := range e.delivering.Range {
		if stream.(*braid.Conn).Ended() {
			e.delivering.Delete(stream)
		}
	}
}

// announcePauses waits until the other hosts have heard that jobs are paused. A will might not show them the cause,
// and the next agent could do nothing for those jobs before they can be reached.
func (a *agent) announcePauses(ctx context.Context) {
	var telling sync.WaitGroup
	for lib := range a.ending.paused.Range {
		telling.Go(func() { _ = lib.(*braid.Job).Shutdown(ctx) }) // the endpoint's own names those that are left
	}
	a.await(ctx, &telling, func() string { return "the news that this agent is being restarted" })
}

// finishMessages waits until the streams have taken all that the ranks sent.
func (a *agent) finishMessages(ctx context.Context) error {
	if a.await(ctx, &a.ending.sending, func() string { return "messages to " + a.ending.recipients() }) {
		return nil
	}
	defer a.abandonMessages()
	return fmt.Errorf("gave up sending messages to %s", a.ending.recipients())
}

func (e *ending) recipients() string {
	var hosts []net.Addr
	for stream := range e.outgoing.Range {
		hosts = append(hosts, stream.(*braid.Conn).RemoteAddr())
	}
	return fmt.Sprint(hosts)
}

func (a *agent) abandonMessages() {
	for stream, socket := range a.ending.outgoing.Range {
		stream.(*braid.Conn).Abort()
		socket.(net.Conn).Close()
	}
	a.ending.sending.Wait()
}

// await reports whether a group finished before ctx did. If that takes long, it logs what is owed.
func (a *agent) await(ctx context.Context, group *sync.WaitGroup, owed func() string) bool {
	done := make(chan struct{})
	go func() {
		group.Wait()
		close(done)
	}()
	defer time.AfterFunc(time.Second, func() { a.log.Warn("waiting for other hosts before closing", "owed", owed()) }).Stop()
	select {
	case <-done:
		return true
	case <-ctx.Done():
		return isClosed(done)
	}
}

// closeRead makes a socket refuse what its peer writes from now on. What was written before can still be read.
func closeRead(socket net.Conn) {
	unix, ok := socket.(*net.UnixConn)
	if !ok || unix.CloseRead() != nil {
		socket.Close()
	}
}
