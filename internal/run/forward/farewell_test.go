package forward

import (
	"errors"
	"io"
	"net"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/braid-net/braid/internal/lab/known"
	"github.com/braid-net/braid/internal/sys/rawio"
)

// The stream has taken all of the upload, and the destination's end comes only after the client has closed.
func TestAnEndThatComesAfterItsClientClosedHidesNoLostUpload(t *testing.T) {
	var outage sync.RWMutex
	client, server := interruptibleConnection(t, &outage)
	outage.Lock()
	heal := sync.OnceFunc(outage.Unlock)
	defer heal()
	size := must(client.program.Write(make([]byte, 1_000_000)))
	server.program.CloseWrite()
	client.finish()
	client.awaitForsaken()
	client.program.Close()
	heal()
	if client.Finish(t.Context()) != nil {
		return
	}
	if got, _ := io.ReadFull(server.program, make([]byte, size)); got < size {
		t.Errorf("%d bytes of %d arrived, and no error says so", got, size)
	}
}

// lastWords has a client write and end during a download whose server has ended, and whose far forwarder has stopped. It returns how the two stop.
func lastWords(t *testing.T, end func(server *net.TCPConn) error) error {
	client, server := connectionBehind(t, func(addr string) string { return addr })
	client.program.SetReadBuffer(64 << 10)
	program := client.socket()
	size := must(server.program.Write(make([]byte, 1<<20)))
	must(0, end(server.program))
	err := <-server.stop(t.Context())
	// The forwarder's kernel takes the rest and the end. If it has no room for them, the outcome is the same.
	for end := time.Now().Add(stallLimit); rawio.TCPInfo(program.TCPConn).State != unix.BPF_TCP_FIN_WAIT1 && time.Now().Before(end); {
		time.Sleep(10 * time.Millisecond)
	}
	must(client.program.Write([]byte("last words")))
	client.program.CloseWrite()
	must(io.ReadFull(client.program, make([]byte, size)))
	return errors.Join(err, <-client.stop(t.Context()))
}

// The near forwarder sees the same in the next two.
func TestAReplyThatAHalfClosedServerNeverGetsIsReported(t *testing.T) {
	if lastWords(t, (*net.TCPConn).CloseWrite) == nil {
		t.Error("the reply was dropped, and no error says so")
	}
}

func TestAFarewellToAServerThatHasClosedIsNoLoss(t *testing.T) {
	known.Issue(t, "https-download-fails-the-running-forwarder", "a whole download ends with")
	if err := lastWords(t, (*net.TCPConn).Close); err != nil {
		t.Errorf("a whole download ends with %v", err)
	}
}
