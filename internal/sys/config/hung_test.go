package config

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/braid-net/braid/internal/sys/pki"
)

func onlyRelay(t *testing.T) (nodeFile string) {
	dir := t.TempDir()
	if err := Init(&Cluster{Name: "test", Sites: []Site{{Name: "a", Relays: []Relay{{Addr: "127.0.0.1:1"}}}}}, dir); err != nil {
		t.Fatal(err)
	}
	return NodeFile(dir, pki.Identity{Role: pki.Relay, Site: "a"})
}

func TestAFolderThatHangsKeepsNoNodeFromStopping(t *testing.T) {
	node, err := LoadNode(onlyRelay(t))
	if err != nil {
		t.Fatal(err)
	}
	synctest.Test(t, func(t *testing.T) {
		node.readFile = func(path string) ([]byte, error) {
			time.Sleep(time.Hour)
			return os.ReadFile(path)
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		began := time.Now()
		node.Watch(ctx, slog.New(slog.DiscardHandler), nil)
		if took := time.Since(began); took > 5*time.Second {
			t.Errorf("it took %v", took)
		}
		time.Sleep(24 * time.Hour)
	})
}

func TestAStateThatOnlyAShellWouldExpandIsRefusedUnlessItIsInUse(t *testing.T) {
	file := onlyRelay(t)
	for _, home := range []string{"~", "$HOME"} {
		if err := os.WriteFile(file, []byte("role: relay\nsite: a\nstate: "+home+"/braid\n"), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := LoadNode(file); err == nil || !strings.Contains(err.Error(), "not expanded") {
			t.Errorf("%s gives %v", home, err)
		}
		used := filepath.Join(filepath.Dir(file), home, "braid")
		if err := MakeFolder(used); err != nil {
			t.Fatal(err)
		}
		if node, err := LoadNode(file); err != nil || node.State != used {
			t.Errorf("the state under %s is no longer found: %v", home, err)
		}
	}
}
