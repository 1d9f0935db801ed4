package node

import (
	"bytes"
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"

	"github.com/braid-net/braid/internal/proto/drive"
	"github.com/braid-net/braid/internal/sys/secure"
)

func TestARelayThatIsSentAnOlderListStillRefusesTheKeyAfterARestart(t *testing.T) {
	e := newEstate(t)
	thief, list := e.load("host-a-0"), filepath.Join(e.machines, "relay-a-0", "revoked.pem")
	older, err := os.ReadFile(list)
	e.must(err)
	e.revoke(thief.Identity, "relay-a-0")
	for range 2 {
		node := e.load("relay-a-0")
		node.Listen = "127.0.0.1:0"
		var r *Relay
		e.until("it has a port", func() bool {
			r, err = NewRelay(node, slog.New(slog.DiscardHandler))
			return err == nil
		})
		node.Listen = r.listener.Addr().String()
		stop := drive.Go(t.Context(), r.Run)
		e.connect(e.load("host-a-1"), node, secure.Attach)
		if _, err := e.dial(thief, node, secure.Attach); err == nil {
			t.Error("the revoked key was let in")
		}
		kept := filepath.Join(filepath.Dir(node.RunsFile()), "relay-a-0-revoked.pem")
		e.until("the list is saved", func() bool { return os.Remove(kept) == nil })
		e.until("it is saved again", func() bool {
			_, err := os.Stat(kept)
			return err == nil
		})
		stop()
		e.must(os.WriteFile(list, older, 0o600))
	}
}

func TestARelaySavesARevocationAsItLearnsItAndBeforeItStops(t *testing.T) {
	for _, when := range []string{"running", "stopping", "draining"} {
		t.Run(when, func(t *testing.T) {
			e := newEstate(t)
			r := &Relay{node: e.load("relay-a-0"), log: slog.New(slog.DiscardHandler)}
			e.revoke(e.load("host-a-0").Identity, "relay-a-1")
			lists := e.load("relay-a-1").Credentials.AllRevocations()
			synctest.Test(t, func(t *testing.T) { // so no tick comes
				ctx, cancel := context.WithCancel(t.Context())
				defer cancel()
				stop := r.rememberRevocations(ctx)
				defer stop()
				if when == "draining" { // its connections end with ctx, and may learn until they have
					cancel()
				}
				synctest.Wait()
				if err := r.node.Credentials.LearnRevocations(lists); err != nil {
					t.Fatal(err)
				}
				if when == "running" {
					synctest.Wait()
				} else {
					stop()
				}
				kept, err := os.ReadFile(filepath.Join(filepath.Dir(r.node.RunsFile()), "relay-a-0-revoked.pem"))
				if !bytes.Equal(kept, lists) {
					t.Errorf("it has saved %q: %v", kept, err)
				}
			})
		})
	}
}
