package stream_test

import (
	"testing"

	"github.com/braid-net/braid/internal/proto/mesh"
)

func TestAHostsOwnDialsKeepNoStreamOut(t *testing.T) {
	const neglected = port + 1
	e := newEnds(t)
	if _, err := e.muxes[0].Listen(neglected); err != nil {
		t.Fatal(err)
	}
	for range 80_000 { // more than a host takes of others', even once a backlog of them has been accepted
		e.muxes[1].Dial(e.Now, mesh.Host{Site: 0}, neglected)
	}
	e.connect()
}
