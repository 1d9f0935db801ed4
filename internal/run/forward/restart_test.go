package forward

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/braid-net/braid"
	"github.com/braid-net/braid/internal/sys/config"
)

func TestANewConnectionWaitsForTheNextForwarderWhileOneStops(t *testing.T) {
	nearHost, farHost := twoHosts(t)
	server := must(net.Listen("tcp", "127.0.0.1:0")).(*net.TCPListener)
	defer server.Close()
	to := server.Addr().String()
	stopping := must(farHost.Listen(Port))
	near := must(Start(nearHost, config.Forward{Tunnels: []config.Tunnel{{Listen: "127.0.0.1:0", Via: "east/1", To: to}}}, quiet))
	defer near.Close()
	client := must(net.Dial("tcp", near.Tunnels()[0].String()))
	must(client.Write([]byte("record")))
	client.Close()

	// It resets the stream that it has taken, and refuses the next few.
	taken := must(stopping.Accept()).(*braid.Conn)
	stopping.Close()
	taken.Abort()
	time.Sleep(time.Second)

	far := must(Start(farHost, config.Forward{Allow: []config.Destination{{To: to}}}, quiet))
	defer far.Close()
	server.SetDeadline(time.Now().Add(30 * time.Second))
	destination, err := server.Accept()
	if err != nil {
		t.Fatal(err)
	}
	got, err := io.ReadAll(destination)
	destination.Close()
	if string(got) != "record" || err != nil {
		t.Errorf("the destination has %q, and then %v", got, err)
	}
	if err := near.Finish(t.Context()); err != nil {
		t.Error(err)
	}
}
