package forward

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/lab/known"
	"github.com/braid-net/braid/internal/sys/config"
)

// slowWayTo returns an address that leads to another, and passes on at most 200 kB a second.
func slowWayTo(t *testing.T, addr string) string {
	ln := must(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { ln.Close() })
	pass := func(to, from net.Conn) {
		defer to.Close()
		io.Copy(to, readerFunc(func(p []byte) (int, error) {
			time.Sleep(10 * time.Millisecond)
			return from.Read(p[:2000])
		}))
	}
	go func() {
		for caller, err := ln.Accept(); err == nil; caller, err = ln.Accept() {
			if called, err := net.Dial("tcp", addr); err == nil {
				go pass(called, caller)
				go pass(caller, called)
			}
		}
	}()
	return ln.Addr().String()
}

func TestAStoppingForwarderWaitsForAnUploadThatHasEndedOnASlowLink(t *testing.T) {
	known.Issue(t, "stopping-forwarder-cuts-a-slow-upload", "the upload was cut")
	nearHost, farHost := twoHostsBehind(t, func(addr string) string { return slowWayTo(t, addr) })
	server := must(net.Listen("tcp", "127.0.0.1:0"))
	defer server.Close()
	to := server.Addr().String()
	far := must(Start(farHost, config.Forward{Allow: []config.Destination{{To: to}}}, quiet))
	near := must(Start(nearHost, config.Forward{Tunnels: []config.Tunnel{{Listen: "127.0.0.1:0", Via: "east/1", To: to}}}, quiet))
	defer near.Close()
	defer far.Close()

	const size = 3 << 19
	client := must(net.Dial("tcp", near.Tunnels()[0].String()))
	destination := must(server.Accept())
	defer destination.Close()
	must(client.Write(make([]byte, size)))
	client.Close()
	go far.Finish(t.Context())
	if got, err := io.ReadAll(destination); err != nil || len(got) != size {
		t.Errorf("the upload was cut after %d bytes of %d, with %v", len(got), size, err)
	}
}
