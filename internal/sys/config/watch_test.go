package config

import (
	"bytes"
	"log/slog"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/braid-net/braid/internal/sys/pki"
)

// watched is a relay whose Watch runs in virtual time.
type watched struct {
	*Store
	node    *Node
	changes chan *Cluster

	mu  sync.Mutex
	log bytes.Buffer
}

func (w *watched) Write(line []byte) (int, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.log.Write(line)
}

func (w *watched) wantLogged(t *testing.T, text string, times int) {
	t.Helper()
	w.mu.Lock()
	defer w.mu.Unlock()
	if got := strings.Count(w.log.String(), text); got != times {
		t.Errorf("logged %q %d times, want %d:\n%s", text, got, times, &w.log)
	}
}

func watchTest(t *testing.T, test func(*testing.T, *watched)) {
	synctest.Test(t, func(t *testing.T) {
		w := &watched{Store: testStore(t), changes: make(chan *Cluster, 8)}
		w.node = must(LoadNode(NodeFile(w.dir, eastRelay)))
		go w.node.Watch(t.Context(), slog.New(slog.NewTextHandler(w, nil)), func(c *Cluster) { w.changes <- c })
		synctest.Wait()
		test(t, w)
	})
}

func poll(times time.Duration) {
	time.Sleep(times * pollInterval)
	synctest.Wait()
}

func TestWatchRenewsInPlace(t *testing.T) {
	watchTest(t, func(t *testing.T, w *watched) {
		server := w.node.Credentials.Server()
		check(t, w.Renew(eastRelay, 2*pki.DefaultLifetime))
		poll(1)
		if !must(server.GetCertificate(nil)).Leaf.Equal(presented(w.Store, eastRelay).PeerCertificates[0]) {
			t.Error("the server still offers the old certificate")
		}
	})
}

func TestWatchRevokesForGood(t *testing.T) {
	watchTest(t, func(t *testing.T, w *watched) {
		peer, path := presented(w.Store, eastHost), w.node.path(revocationsName)
		stale := must(os.ReadFile(path))
		check(t, w.node.Credentials.Check(peer))
		check(t, w.Revoke(eastHost))
		for _, meddle := range []func() error{
			func() error { return nil },
			func() error { return replaceFile(path, stale) },
			func() error { return os.Remove(path) },
		} {
			check(t, meddle())
			poll(1)
			wantError(t, w.node.Credentials.Check(peer), "revoked")
		}
	})
}

func TestWatchRecoversFromItsOwnRevocation(t *testing.T) {
	watchTest(t, func(t *testing.T, w *watched) {
		check(t, w.Revoke(eastRelay))
		poll(3)
		w.wantLogged(t, "peers refuse it", 1)
		check(t, w.Issue(eastRelay, pki.DefaultLifetime))
		poll(1)
		if w.node.Credentials.Revoked() {
			t.Error("the new key was not taken up")
		}
	})
}

func TestWatchFollowsTheClusterFile(t *testing.T) {
	watchTest(t, func(t *testing.T, w *watched) {
		check(t, replaceFile(w.node.path(clusterName), []byte("sites: 3")))
		poll(3)
		w.wantLogged(t, "ignoring a bad file", 1)
		wantError(t, Init(testCluster(), w.dir), w.node.path(clusterName), "delete it")
		check(t, os.Remove(w.node.path(clusterName)))

		reordered := testCluster()
		slices.Reverse(reordered.Sites)
		check(t, Init(reordered, w.dir))
		poll(3)
		reordered.Revision = 3
		for i := range reordered.Sites {
			reordered.Sites[i].ID = &i
		}
		check(t, replaceFile(w.node.path(clusterName), encodeYAML("", withRelayIDs(reordered))))
		poll(3)
		w.wantLogged(t, "site id 0 is", 1)

		shrunk := testCluster()
		shrunk.Sites[1].Relays = shrunk.Sites[1].Relays[:1]
		check(t, Init(shrunk, w.dir))
		poll(3)
		if len(w.changes) != 1 || len((<-w.changes).Sites[1].Relays) != 1 {
			t.Error("want exactly one change, with a relay removed")
		}
	})
}

func TestWatchWarnsBeforeExpiry(t *testing.T) {
	watchTest(t, func(t *testing.T, w *watched) {
		check(t, w.Renew(eastRelay, ExpiryWarning+time.Minute))
		poll(30)
		w.wantLogged(t, "expires soon", 0)
		poll(120)
		w.wantLogged(t, "expires soon", 1)
	})
}

// withRelayIDs numbers the relays of a site built in code without any IDs.
func withRelayIDs(c *Cluster) *Cluster {
	numbered := *c
	numbered.Sites = slices.Clone(c.Sites)
	for i, site := range c.Sites {
		if slices.ContainsFunc(site.Relays, func(r Relay) bool { return r.ID != 0 }) {
			continue
		}
		numbered.Sites[i].Relays = slices.Clone(site.Relays)
		for position := range site.Relays {
			numbered.Sites[i].Relays[position].ID = position
		}
	}
	return &numbered
}

func TestWatchIgnoresAClusterFileThatIsCutShort(t *testing.T) {
	watchTest(t, func(t *testing.T, w *watched) {
		path := w.node.path(clusterName)
		whole := must(os.ReadFile(path))
		for size := range len(whole) {
			check(t, os.WriteFile(path, whole[:size], publicMode))
			poll(1)
			if len(w.changes) > 0 {
				t.Fatalf("the first %d bytes of %d were put in force", size, len(whole))
			}
		}
	})
}
