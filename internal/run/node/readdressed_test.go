package node

import (
	"context"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/sys/config"
)

// front passes TCP connections, and no UDP, on to a relay.
type front struct {
	net.Listener
	callers chan net.Conn
	frozen  atomic.Bool // it passes nothing on, and closes nothing
}

func (e *estate) front(addr, relay string) *front {
	listener, err := net.Listen("tcp", addr)
	e.must(err)
	e.Cleanup(func() { listener.Close() })
	f := &front{Listener: listener, callers: make(chan net.Conn, 1000)}
	pass := func(to, from net.Conn) {
		context.AfterFunc(e.Context(), func() { to.Close() })
		_, _ = io.Copy(to, from)
		if !f.frozen.Load() {
			to.Close()
		}
	}
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			far, err := net.Dial("tcp", relay)
			if err != nil {
				near.Close()
				continue
			}
			f.callers <- near
			go pass(near, far)
			go pass(far, near)
		}
	}()
	return f
}

func TestARelayThatOnlyDialsOutFollowsOneWhoseOldProcessHangs(t *testing.T) {
	e := newEstate(t)
	lan := e.published().Sites[1].Relays[0].Addr
	old := e.front("127.0.0.1:0", lan)
	e.republish(func(c *config.Cluster) { c.Sites[1].Relays[0] = config.Relay{Addr: old.Addr().String(), LAN: lan} })
	e.hangAndMove(old, func() {
		e.republish(func(c *config.Cluster) { c.Sites[1].Relays[0] = config.Relay{Addr: e.reserve("relay-b-0")} })
	})
}

func TestARelayThatOnlyDialsOutFollowsANameWhoseOldProcessHangs(t *testing.T) {
	e := newEstate(t)
	port, name := e.nameB(answer{addrs: []string{"127.0.0.2"}})
	lan := "127.0.0.3:" + port
	e.republish(func(c *config.Cluster) { c.Sites[1].Relays[0].LAN = lan })
	e.hangAndMove(e.front("127.0.0.2:"+port, lan), func() { name.Store(&answer{addrs: []string{"127.0.0.3"}}) })
}

// hangAndMove starts site b's relay again after a move, while its old front holds an offer from site c.
func (e *estate) hangAndMove(old *front, move func()) {
	b, stop := e.start("relay-b-0")
	c := e.run("relay-c-0")
	e.until("the old process had a lane", rowSays(b, 2, isFresh))
	time.Sleep(2 * time.Second) // for the lane's other connections
	e.until("it held an offer", func() bool { return len(b.offers.of(c.Identity)) > 0 })
	old.frozen.Store(true)
	stop()
	move()
	moved, _ := e.start("relay-b-0")
	e.until("the new process had a lane", rowSays(moved, 1, func(row *mesh.Row) bool { return row.Links[2].Up }))
}

func TestUDPFollowsARelaysMachineToItsNewAddress(t *testing.T) {
	e := newEstate(t)
	lan := e.published().Sites[1].Relays[0].Addr
	port, name := e.nameB(answer{addrs: []string{"127.0.0.2"}})
	e.republish(func(c *config.Cluster) { c.Lanes, c.Sites[1].Relays[0].LAN = "", lan })
	old := e.front("127.0.0.2:"+port, lan)
	e.front("127.0.0.3:"+port, lan)
	packets, err := net.ListenPacket("udp", "127.0.0.3:"+port)
	e.must(err)
	defer packets.Close()
	e.start("relay-b-0")
	a, _ := e.start("relay-a-0")
	e.until("there was a lane", rowSays(a, 0, func(row *mesh.Row) bool { return row.Links[1].Up }))

	name.Store(&answer{addrs: []string{"127.0.0.3"}})
	old.frozen.Store(true)
	old.Close()
	for len(old.callers) > 0 {
		e.dropPackets(<-old.callers)
	}
	e.must(packets.SetReadDeadline(time.Now().Add(hangTime)))
	if _, _, err := packets.ReadFrom(make([]byte, 1)); err != nil {
		t.Errorf("no UDP came to the new address: %v", err)
	}
}
