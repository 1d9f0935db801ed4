package sim

import (
	"testing"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
)

func TestAHostThatIsPausedSoonAfterItsRestartHasNotEnded(t *testing.T) {
	s := begin(t, cluster(2, 2, 1))
	far, near := s.hostAt[0][0], s.hostAt[1][0].process
	s.wait(time.Second)
	ended, witness := mesh.Ended{Process: far.process.host.core.Process()}, s.relayAt[0][1].process
	s.kill(far)
	witness.relay.core.HostEnded(witness.now(), ended)
	s.start(far)
	s.wait(5 * time.Second)
	s.pause(far)
	s.wait(30 * time.Second)
	s.expect(!near.host.core.Vacant(near.now(), mesh.Host{}), "a host that is only paused passes for ended")

	ended, witness = mesh.Ended{Process: far.process.host.core.Process()}, s.relayAt[0][0].process
	s.kill(far)
	witness.relay.core.HostEnded(witness.now(), ended)
	s.wait(5 * time.Second)
	s.expect(near.host.core.Vacant(near.now(), mesh.Host{}), "it is still awaited, though another relay has seen it end")
}
