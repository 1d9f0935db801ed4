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

func (r *rank) openStream(req arrival) error {
	if req.Type == "dial" {
		return r.dial(req)
	}
	return r.accept(req)
}

// accept answers once a stream has come, and then copies it to the request's socket.
func (r *rank) accept(req arrival) error {
	listener := r.listener
	if listener == nil {
		return errors.New("accept needs a port: listen first")
	}
	return r.connect(req, func() (net.Conn, error) { return listener.Accept() }, func(socket, stream net.Conn) {
		io.Copy(socket, stream) // the rank frames its messages, and so sees one that is cut short
	})
}

// dial answers once it has a stream, and then copies the request's socket to it.
// That goes on after the rank has left, which it may do as soon as it has written.
func (r *rank) dial(req arrival) error {
	open := func() (net.Conn, error) { return r.agent.endpoint.Dial(r.ctx, req.Address) }
	return r.connect(req, open, func(socket, stream net.Conn) {
		_, err := io.Copy(stream, socket)
		if err != nil {
			stream.(*braid.Conn).Abort()
		}
	})
}

func (r *rank) connect(req arrival, open func() (net.Conn, error), carry func(socket, stream net.Conn)) error {
	if req.file == nil {
		return fmt.Errorf("%s: it must carry a socket", req.Type)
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
		r.agent.carry(socket, stream, carry)
	})
	return nil
}

// carry runs a copy between the two until it ends or the agent stops, and closes them.
func (a *agent) carry(socket, stream net.Conn, copyAll func(socket, stream net.Conn)) {
	closeBoth := func() {
		socket.Close()
		stream.Close()
	}
	a.running.Go(func() {
		stop := context.AfterFunc(a.ctx, closeBoth)
		copyAll(socket, stream)
		stop()
		closeBoth()
	})
}
