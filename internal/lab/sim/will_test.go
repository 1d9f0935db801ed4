package sim

import (
	"testing"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
)

func TestAWillOutlastsARollingRestartOfItsRelays(t *testing.T) {
	t.Parallel()
	s := begin(t, cluster(2, 3, 1))
	s.wait(5 * time.Second)
	taker := s.relayAt[0][1].process
	taker.relay.core.KeepWill(taker.now(), mesh.Will{Seal: 7})
	for _, m := range s.relayAt[0] {
		s.wait(10 * time.Second)
		s.kill(m)
		s.start(m)
	}
	s.wait(10 * time.Second)
	wills := s.hostAt[1][0].process.host.core.Access.Table[0].Wills
	s.expect(len(wills) == 1 && wills[0].Seal == 7, "the far site's host reads %v", wills)
}
