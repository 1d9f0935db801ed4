package forward

import (
	"context"
	"io"
	"net"
	"sync"

	"github.com/braid-net/braid"
)

// copyBuffer lets one read fill several chunks.
const copyBuffer = 256 << 10

// resetOnClose makes closing the connection send a reset. It is set from the
// start because the kernel closes a dead process's sockets, and would otherwise
// tell the program that a truncated transfer had ended well.
func resetOnClose(tcp *net.TCPConn) { tcp.SetLinger(0) }

type halfCloser interface {
	io.Writer
	CloseWrite() error
}

// splice copies both ways until both have ended cleanly, or either fails or ctx
// ends, which resets both connections. It closes both.
func splice(ctx context.Context, tcp *net.TCPConn, stream *braid.Conn) error {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	reset := func() {
		tcp.Close()
		stream.Abort()
	}
	spare := context.AfterFunc(ctx, reset)

	var copying sync.WaitGroup
	pump := func(dst halfCloser, src io.Reader) {
		// The wrappers hide the fast paths that would ignore the buffer.
		_, err := io.CopyBuffer(struct{ io.Writer }{dst}, struct{ io.Reader }{src}, make([]byte, copyBuffer))
		if err == nil {
			err = dst.CloseWrite()
		}
		if err != nil {
			fail(err)
		}
	}
	copying.Go(func() { pump(stream, tcp) })
	pump(tcp, stream)
	copying.Wait()

	if !spare() {
		reset()
		return context.Cause(ctx)
	}
	tcp.SetLinger(-1) // let the kernel finish sending
	tcp.Close()
	return stream.Close()
}
