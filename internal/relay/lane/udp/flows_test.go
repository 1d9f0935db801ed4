package udp

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
	"github.com/braid-net/braid/internal/relay/lane"
)

// fastSource has no frames, and tells its lane its capacity.
type fastSource struct{ capacity float64 }

func (fastSource) Next(time.Time, bool) *wire.Frame { return nil }
func (fastSource) Return(time.Time, *wire.Frame)    {}
func (s fastSource) Report(time.Time, lane.State) lane.Advice {
	return lane.Advice{Pace: mesh.Pace{Rate: s.capacity, Capacity: s.capacity}}
}

func TestAFastLaneSendsFromSeveralPortsOfItsAddress(t *testing.T) {
	far, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer far.Close()
	l := NewLane(0, 1, testKeys, fastSource{10000 * mbit})
	l.SendFrom(netip.MustParseAddr("127.0.0.9"))
	l.Aim(far.LocalAddr().(*net.UDPAddr).AddrPort())
	ctx, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	running.Go(func() { l.Run(ctx) })

	_ = far.SetReadDeadline(time.Now().Add(time.Minute))
	ports, buf := map[int]bool{}, make([]byte, maxPacket)
	for len(ports) < 4 {
		_, from, err := far.ReadFromUDP(buf)
		if err != nil {
			t.Fatalf("a lane of 10 Gbit/s sent from only %d ports: %v", len(ports), err)
		}
		if from.IP.String() != "127.0.0.9" {
			t.Fatalf("it sent from %v", from)
		}
		ports[from.Port] = true
	}
}

func TestPortsThatALaneNoLongerUsesAreClosed(t *testing.T) {
	l := NewLane(0, 1, testKeys, fastSource{})
	l.Aim(netip.MustParseAddrPort("127.0.0.1:9"))
	ctx, stop := context.WithCancel(t.Context())
	defer l.readers.Wait()
	defer stop()
	send := func(now time.Duration, spread bool) {
		l.sender.ports.choose(now, 0, 1, 1000*mbit, spread)
		l.send(ctx, l.sender.ports.chosen(), []byte{0}, 1)
	}
	for range maxPorts {
		send(time.Hour, true)
	}
	if i := slices.Index(l.flows[:], nil); i >= 0 {
		t.Errorf("flow %d is not open", i)
	}
	send(time.Hour+portLife+1, false)
	if i := slices.IndexFunc(l.flows[1:], func(f *outbound) bool { return f != nil }); i >= 0 {
		t.Errorf("flow %d is kept", i+1)
	}
}
