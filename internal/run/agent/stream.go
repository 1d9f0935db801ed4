package agent

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/braid-net/braid"
	"github.com/braid-net/braid/internal/sys/limit"
)

// A rank's streams carry bytes outside any step. The rank makes a pair
// of sockets and passes one, and the agent copies between that and the stream.
// Only what the dialler writes is owed to the far end; the other way is for a few bytes of control.

// redialEvery is how often a port is tried while its rank is moving to another agent.
const redialEvery = 200 * time.Millisecond

// listen opens a port, for as long as the rank is connected.
func (r *rank) listen(req request) (reply, error) {
	if r.listener != nil {
		return reply{}, errors.New("a connection can listen only once")
	}
	// Ports are drawn, so that a newcomer hardly takes that of a rank which is on its way from the last agent.
	listener, err := r.agent.endpoint.Listen(cmp.Or(req.Port, 1<<15+rand.N[uint16](1<<15)))
	if err != nil && req.Port == 0 {
		listener, err = r.agent.endpoint.Listen(0)
	}
	if err != nil {
		return reply{}, err
	}
	r.listener, r.outlasts = listener, req.Outlasts
	r.agent.ports.Store(listener.Addr().(braid.Addr).Port, r)
	if r.outlasts && r.agent.restarting.Load() { // it may be too late to be handed over, and will try the next agent
		r.conn.Close()
	}
	return reply{Address: listener.Addr().String()}, nil
}

// openStream answers an accept or a dial once it has a stream, and then joins that to the request's socket.
func (r *rank) openStream(req arrival) error {
	open := func() (net.Conn, error) { return r.dial(req.Address) }
	switch {
	case req.Type == "accept" && r.listener == nil:
		return errors.New("accept needs a port: listen first")
	case req.file == nil:
		return fmt.Errorf("%s: it must carry a socket", req.Type)
	case req.Type == "accept":
		open = r.listener.Accept
	}
	socket, err := net.FileConn(req.file)
	if limit.Met(err) {
		return fmt.Errorf("%s: the agent has met %s", req.Type, limit.Behind(err))
	}
	if err != nil {
		return fmt.Errorf("%s: %w", req.Type, err)
	}
	r.background.Go(func() {
		stream, err := open()
		r.send(req.ID, reply{}, err)
		if err != nil {
			socket.Close()
			return
		}
		if req.Type == "accept" {
			r.agent.running.Go(func() { r.agent.carryIn(socket, stream.(*braid.Conn)) })
		} else {
			r.agent.carryOut(socket, stream.(*braid.Conn), req.Greets)
		}
	})
	return nil
}

// dial takes a refusal only from an agent which says that the port's rank is not coming back.
func (r *rank) dial(address string) (*braid.Conn, error) {
	for {
		stream, err := r.agent.endpoint.Dial(r.ctx, address)
		if !errors.Is(err, braid.ErrRefused) && !errors.Is(err, braid.ErrReset) {
			return stream, err
		}
		host, _ := braid.ParseAddr(address) // as Dial has
		if r.agent.askOnce(r.ctx, host, question{Port: host.Port}).Gone || !sleep(r.ctx, redialEvery) {
			return nil, err
		}
	}
}

// carryIn copies until the end or until the agent stops. If it has read the end it owes the sender word of that, who would otherwise take its last bytes for lost.
func (a *agent) carryIn(socket net.Conn, stream *braid.Conn) {
	defer socket.Close()
	defer context.AfterFunc(a.ctx, func() {
		socket.Close()
		stream.Abort()
	})()
	go func() {
		io.Copy(stream, socket)
		stream.CloseWrite() // or a dialler would wait for the answer of a rank that has died
	}()
	if _, err := io.Copy(socket, stream); err != nil { // the rank frames its messages, and so sees one that is cut short
		stream.Abort()
	}
	stream.Close()
}

// carryOut starts to copy all that the rank writes. A send is done once it is in the socket, so the copy
// goes on after the rank has left. When the agent stops, the socket takes no more, but gives up what it holds.
// A rank that greets is owed nothing until the far end has answered.
func (a *agent) carryOut(socket net.Conn, stream *braid.Conn, greets bool) {
	a.ending.outgoing.Store(stream, socket)
	a.ending.sending.Go(func() {
		defer a.ending.outgoing.Delete(stream)
		defer socket.Close()
		defer context.AfterFunc(a.ctx, func() { closeRead(socket) })()
		var answered atomic.Bool
		go func() {
			answer := make([]byte, 1)
			n, _ := stream.Read(answer)
			answered.Store(n > 0)
			io.Copy(socket, io.MultiReader(bytes.NewReader(answer[:n]), stream))
			if unix, ok := socket.(*net.UnixConn); ok {
				unix.CloseWrite()
			}
		}()
		_, err := io.Copy(stream, socket)
		if greets && !answered.Load() {
			stream.Abort()
		} else if errors.Is(err, braid.ErrReset) {
			a.log.Warn("a message was not delivered", "err", err)
			a.ending.lost.Store(&err)
		} else if err != nil && !errors.Is(err, syscall.ECONNRESET) { // which only means that the rank left something unread
			stream.Abort()
		}
		stream.Close()
		a.ending.noteClosed(stream)
	})
}
