package forward

import (
	"context"
	"math/rand/v2"
	"net"
	"sync"

	"github.com/braid-net/braid"
	"github.com/braid-net/braid/internal/proto/drive"
	"github.com/braid-net/braid/internal/proto/wire"
)

// A program's end comes behind its data, which may need any time to cross. So before a stopping forwarder
// cuts a connection, it asks the other one whether its program has ended. That takes a stream of its own.

// contact says where to ask after one end of a connection. It is zero for a forwarder that is too old to answer.
type contact struct {
	port uint16
	id   uint64
}

// standing is the answer.
type standing uint8

const (
	stillOpen    standing = iota
	mayHaveEnded          // it is on another machine, and data waits that may have its end behind it
	nothingMore           // the stream will end by itself, cleanly or not
)

// inquiries answers other forwarders about this one's programs, and asks about theirs.
type inquiries struct {
	endpoint *braid.Endpoint
	port     uint16
	programs sync.Map // of *socket, by the id of their contact
	stop     func()
}

func answerInquiries(endpoint *braid.Endpoint) (*inquiries, error) {
	ln, err := endpoint.Listen(0)
	if err != nil {
		return nil, err
	}
	q := &inquiries{endpoint: endpoint, port: ln.Addr().(braid.Addr).Port}
	q.stop = drive.Go(context.Background(), func(ctx context.Context) {
		var answering sync.WaitGroup
		defer answering.Wait()
		defer context.AfterFunc(ctx, func() { ln.Close() })()
		for conn, err := ln.Accept(); err == nil; conn, err = ln.Accept() {
			answering.Go(func() { q.answer(ctx, conn.(*braid.Conn)) })
		}
	})
	return q, nil
}

// enrol lets a program be asked after, until forget is called.
func (q *inquiries) enrol(program *socket) (forget func()) {
	program.own = contact{q.port, rand.Uint64()}
	q.programs.Store(program.own.id, program)
	return func() { q.programs.Delete(program.own.id) }
}

// answer leaves it to the asker to end the stream, so that no answer is owed when the endpoint shuts down.
func (q *inquiries) answer(ctx context.Context, stream *braid.Conn) {
	stream.Forgo()
	defer stream.Abort()
	defer context.AfterFunc(ctx, stream.Abort)()
	for {
		id, err := wire.Receive[uint64](stream, maxMessage)
		if err != nil {
			return
		}
		answer := nothingMore
		if program, ok := q.programs.Load(id); ok {
			program.(*socket).askedAfter.Store(true)
			answer = program.(*socket).standing()
		}
		_, _ = stream.Write(wire.Append(nil, answer)) // the next read fails too
	}
}

// willEnd reports whether all that a program at another host will ever write is on its way.
// It gives a host that does not answer, or a program that may have ended, remoteLimit. A host is silent if it gave no answer in that time.
func (q *inquiries) willEnd(ctx context.Context, host net.Addr, other contact) (will, silent bool) {
	if other == (contact{}) {
		return false, false
	}
	ctx, cancel := context.WithTimeout(ctx, remoteLimit)
	defer cancel()
	addr := host.(braid.Addr)
	addr.Port = other.port
	answer, err := q.ask(ctx, addr, other.id)
	will = answer == nothingMore || isUnanswered(err) // a forwarder answers until all its connections are over
	return will, !will && answer != mayHaveEnded && err != nil && ctx.Err() == context.DeadlineExceeded
}

// ask returns the last answer that came, even with an error.
func (q *inquiries) ask(ctx context.Context, addr braid.Addr, id uint64) (standing, error) {
	stream, err := q.endpoint.Dial(ctx, addr.String())
	if err != nil {
		return stillOpen, err
	}
	stream.Forgo()
	defer stream.Abort()
	defer context.AfterFunc(ctx, stream.Abort)()
	for last := stillOpen; ; last = mayHaveEnded {
		if _, err := stream.Write(wire.Append(nil, id)); err != nil {
			return last, err
		}
		answer, err := wire.Receive[standing](stream, maxMessage)
		if err != nil {
			return last, err
		}
		if answer != mayHaveEnded || drive.Sleep(ctx, lookEvery) != nil {
			return answer, nil
		}
	}
}

// standing may be called by any goroutine.
func (s *socket) standing() standing {
	if s.forsaken.Load() { // or two stopping forwarders could each wait for an end that the other will not send
		return stillOpen
	}
	// In this order, or an end that came between the two looks would be missed.
	if program, known := lookUp(s.TCPConn); (known && program.closing()) || !s.open() {
		return nothingMore
	}
	if s.elsewhere && s.unread() > 0 {
		return mayHaveEnded
	}
	return stillOpen
}
