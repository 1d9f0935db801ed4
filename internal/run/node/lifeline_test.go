package node

import (
	"context"
	"io"
	"log/slog"
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/braid-net/braid/internal/proto/access"
	"github.com/braid-net/braid/internal/proto/drive"
	"github.com/braid-net/braid/internal/proto/wire"
	"github.com/braid-net/braid/internal/sys/config"
	"github.com/braid-net/braid/internal/sys/contact"
	"github.com/braid-net/braid/internal/sys/lan"
	"github.com/braid-net/braid/internal/sys/pki"
	"github.com/braid-net/braid/internal/sys/rawio"
	"github.com/braid-net/braid/internal/sys/secure"
)

func TestAProxyThatClosesALifelineIsNotTakenForItsHost(t *testing.T) {
	e := newEstate(t)
	host, relay := e.load("host-b-0"), e.load("relay-b-0")
	e.ports["relay-b-0"]()
	front, err := net.Listen("tcp", relay.Cluster.Site(relay.SiteID()).Relays[0].LAN)
	e.must(err)
	defer front.Close()
	back, err := net.Listen("tcp", "127.0.0.1:0")
	e.must(err)
	defer back.Close()

	quiet := slog.New(slog.DiscardHandler)
	closeHost := drive.Go(t.Context(), func(ctx context.Context) {
		lan.Run(ctx, host, contact.NewBook(host, quiet), quiet, lan.Handler{Process: 1,
			Attach:  func(uint8, access.Port) {},
			Receive: func(uint8, *wire.Frame) {}, Follow: func(*config.Cluster) {}})
	})
	defer closeHost()
	// nextLifeline is both the proxy and the relay.
	nextLifeline := func() (atRelay *secure.Conn, proxy *net.TCPConn) {
		for {
			near, err := front.Accept()
			e.must(err)
			far, err := net.Dial("tcp", back.Addr().String())
			e.must(err)
			raw, err := back.Accept()
			e.must(err)
			t.Cleanup(func() { near.Close(); far.Close(); raw.Close() })
			go func() {
				io.Copy(near, far)
				near.Close()
			}()
			go func() {
				io.Copy(far, near)
				far.Close()
			}()
			conn, err := secure.Accept(t.Context(), relay, raw, func(pki.Identity, secure.Purpose) error { return nil })
			if err == nil && conn.Purpose == secure.Lifeline {
				return conn, far.(*net.TCPConn)
			}
		}
	}
	for _, closer := range []string{"the proxy", "the host"} {
		atRelay, proxy := nextLifeline()
		eventuallyUnread(atRelay)
		if closer == "the proxy" {
			e.must(proxy.CloseWrite())
		} else {
			closeHost()
		}
		if _, ended := lan.AwaitEnd(atRelay); ended != (closer == "the host") {
			t.Errorf("when %s closes, the relay finds that the host has ended: %v", closer, ended)
		}
		atRelay.Close()
		proxy.Close()
	}
}

// eventuallyUnread waits until the host has spoken, and leaves that in the socket.
func eventuallyUnread(conn *secure.Conn) {
	for unread := 0; unread == 0; time.Sleep(time.Millisecond) {
		rawio.Control(conn.Socket().(*net.TCPConn), func(fd int) { unread, _ = unix.IoctlGetInt(fd, unix.SIOCINQ) })
	}
}
