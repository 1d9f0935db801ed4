package apitest

import (
	"net"
	"testing"

	"golang.org/x/net/nettest"
)

func TestConnBehavesAsANetConn(t *testing.T) {
	sites := shared.endpoints
	listener, err := sites[1].Listen(0)
	if err != nil {
		t.Fatal(err)
	}
	nettest.TestConn(t, func() (net.Conn, net.Conn, func(), error) {
		near, err := sites[0].Dial(t.Context(), listener.Addr().String())
		if err != nil {
			return nil, nil, nil, err
		}
		far, err := listener.Accept()
		return near, far, func() { near.Close(); far.Close() }, err
	})
}
