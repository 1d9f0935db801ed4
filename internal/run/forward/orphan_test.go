package forward

import (
	"errors"
	"io"
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/braid-net/braid/internal/lab/known"
	"github.com/braid-net/braid/internal/sys/config"
	"github.com/braid-net/braid/internal/sys/rawio"
)

func TestOnlyAClosedSocketWithUnsentDataIsAnOrphan(t *testing.T) {
	for _, c := range []struct{ listen, dial string }{{"127.0.0.1", "127.0.0.1"}, {"::1", "::1"}, {"::", "127.0.0.1"}} {
		ln, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.ParseIP(c.listen)})
		if err != nil {
			t.Logf("this machine cannot listen on %s: %v", c.listen, err)
			continue
		}
		defer ln.Close()
		program, err := net.DialTCP("tcp", nil, &net.TCPAddr{IP: net.ParseIP(c.dial), Port: ln.Addr().(*net.TCPAddr).Port})
		if err != nil {
			t.Fatal(err)
		}
		taken, err := ln.AcceptTCP()
		if err != nil {
			t.Fatal(err)
		}
		defer taken.Close()
		program.SetWriteDeadline(time.Now().Add(lookEvery))
		program.Write(make([]byte, mostDrained))
		program.CloseWrite()
		held, known := orphaned(taken)
		program.Close()
		if closed, _ := orphaned(taken); held || !known || !closed {
			t.Errorf("on %s it is an orphan while held: %v; and once closed: %v", c.listen, held, closed)
		}
	}
}

// A kernel gives up after minutes in which nothing has moved; here, after two seconds.
func TestSipsKeepAClosedSocketAliveUntilAllOfItIsTaken(t *testing.T) {
	ln, err := listen(t.Context(), "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer ln.Close()
	program, err := net.Dial("tcp", ln.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	taken, err := ln.Accept()
	if err != nil {
		t.Fatal(err)
	}
	s := new(Forwarder).adopt(taken.(*net.TCPConn))
	defer s.release()
	program.SetWriteDeadline(time.Now().Add(lookEvery))
	written, _ := program.Write(make([]byte, mostDrained))
	rawio.Control(program, func(fd int) { unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, 2000) })
	program.Close()
	now := time.Now()
	for range 20 {
		time.Sleep(lookEvery / 2)
		now = now.Add(sipEvery)
		s.rescueAt(now, func(*net.TCPConn) (is, known bool) { return false, false }) // as of a program on another machine
	}
	if got, err := io.Copy(io.Discard, readerFunc(s.Read)); err != nil || int(got) != written || s.allRescued.Load() != 0 {
		t.Errorf("it has %d bytes of %d, and then %v; %d still count as held", got, written, err, s.allRescued.Load())
	}
}

func TestAClosedUploadThatThereWasNoMemoryForIsNotLostInSilence(t *testing.T) {
	t.Parallel()
	host, _ := twoHosts(t)
	near := must(Start(host, config.Forward{}, quiet))
	defer near.Close()
	near.rescued.Store(mostRescued)
	entrance := must(listen(t.Context(), "127.0.0.1:0"))
	defer entrance.Close()
	client := must(net.Dial("tcp", entrance.Addr().String()))
	program := near.adopt(must(entrance.Accept()).(*net.TCPConn))
	program.SetKeepAliveConfig(net.KeepAliveConfig{Enable: true, Idle: time.Second, Interval: time.Second})
	client.SetWriteDeadline(time.Now().Add(lookEvery))
	client.Write(make([]byte, mostDrained))
	rawio.Control(client, func(fd int) { unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, 5000) })
	client.Close()
	program.rescue()
	near.carry(program, config.Tunnel{Via: "east/1", To: "127.0.0.1:1"}) // which has no forwarder
	if err := near.Finish(t.Context()); !errors.Is(err, errStranded) {
		t.Errorf("the forwarder ends with %v", err)
	}
}

func TestAClosedUploadIsKeptThoughTheMemoryIsFull(t *testing.T) {
	known.Issue(t, "forwarder-loses-past-its-memory", "left to its kernel")
	entrance, full := must(listen(t.Context(), "127.0.0.1:0")), new(Forwarder)
	defer entrance.Close()
	full.rescued.Store(mostRescued)
	client := must(net.Dial("tcp", entrance.Addr().String()))
	program := full.adopt(must(entrance.Accept()).(*net.TCPConn))
	defer program.release()
	client.SetWriteDeadline(time.Now().Add(lookEvery))
	client.Write(make([]byte, mostDrained))
	client.Close()
	program.rescue()
	if program.stranded {
		t.Error("the upload was left to its kernel, which will give it up")
	}
}
