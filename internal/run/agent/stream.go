package agent

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"

	"github.com/braid-net/braid"
)

// A rank's streams carry bytes one way, outside any step. The rank makes a pair
// of sockets and passes one, and the agent copies between that and the stream.

// listen opens a port, for as long as the rank is connected.
func (r *rank) listen() (reply, error) {
	if r.listener != nil {
		return reply{}, errors.New("a connection can listen only once")
	}
	listener, err := r.agent.endpoint.Listen(0)
	if err != nil {
		return reply{}, err
	}
	r.listener = listener
	return reply{Address: listener.Addr().String()}, nil
}

// openStream answers an accept or a dial once it has a stream, and then joins that to the request's socket.
func (r *rank) openStream(req arrival) error {
	open := func() (net.Conn, error) { return r.agent.endpoint.Dial(r.ctx, req.Address) }
	switch {
	case req.Type == "accept" && r.listener == nil:
		return errors.New("accept needs a port: listen first")
	case req.file == nil:
		return fmt.Errorf("%s: it must carry a socket", req.Type)
	case req.Type == "accept":
		open = r.listener.Accept
	}
	socket, err := net.FileConn(req.file)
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
			r.agent.carryOut(socket, stream.(*braid.Conn))
		}
	})
	return nil
}

// carryIn copies until the end or until the agent stops. It has written nothing, and so owes the far end no clean end.
func (a *agent) carryIn(socket net.Conn, stream *braid.Conn) {
	closeBoth := func() {
		socket.Close()
		stream.Abort()
	}
	defer closeBoth()
	defer context.AfterFunc(a.ctx, closeBoth)()
	io.Copy(socket, stream) // the rank frames its messages, and so sees one that is cut short
}

// carryOut starts to copy all that the rank writes. A send is done once it is in the socket, so the copy
// goes on after the rank has left. When the agent stops, the socket takes no more, but gives up what it holds.
func (a *agent) carryOut(socket net.Conn, stream *braid.Conn) {
	a.ending.outgoing.Store(stream, socket)
	a.ending.sending.Go(func() {
		defer a.ending.outgoing.Delete(stream)
		defer socket.Close()
		defer context.AfterFunc(a.ctx, func() { closeRead(socket) })()
		_, err := io.Copy(stream, socket)
		if err != nil {
			stream.Abort()
		}
		stream.Close()
	})
}
