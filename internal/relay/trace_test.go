package relay

import (
	"testing"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/trace"
	"github.com/braid-net/braid/internal/proto/wire"
)

func TestOnlyAWatcherMayAskForRecordsAndOnlyWatchersGetThem(t *testing.T) {
	for role, answers := range map[Role]int{Watcher: 1, Host: 0, Controller: 0} {
		r := newRig(t)
		r.FromClient(r.now, r.clients[role], trace.Question{Node: mesh.RelaySubject(here, 1)}.Frame([]mesh.Site{here}, 0))
		for listener, p := range r.ports {
			if got := p.got[wire.KindTraceAnswer]; (listener == Watcher && got != answers) || (listener != Watcher && got != 0) {
				t.Errorf("role %d asked, and role %d got %d answers", role, listener, got)
			}
		}
	}
}

func TestAHostAnswersOnlyInItsOwnNameAndAWatcherInNone(t *testing.T) {
	for _, c := range []struct {
		role           Role
		source, passed int
	}{{Host, 0, 1}, {Host, 1, 0}, {Watcher, 0, 0}} {
		r := newRig(t)
		h := wire.Header{Kind: wire.KindTraceAnswer, Source: uint16(c.source), Route: []mesh.Site{here, 2}}
		r.FromClient(r.now, r.clients[c.role], wire.Sealed(h, trace.Answer{}))
		if got := r.drain(2)[wire.KindTraceAnswer]; got != c.passed {
			t.Errorf("%+v: %d passed", c, got)
		}
	}
}
