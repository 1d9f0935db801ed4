package parcel

import (
	"context"
	"maps"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/braid-net/braid/internal/lab/filetree"
)

// In these another copy meets the links that a killed merge has left.

func TestACopyFromAFolderThatHasLinksIsWholeOrRefused(t *testing.T) {
	atEveryPoint(t, func(b *bench, count *atomic.Int64, at int) {
		b.commit(failing(count, at, forever, context.Canceled))
		source, err := List(b.Context(), os.DirFS(b.target), "run")
		if err != nil {
			return
		}
		onward := setBench(b.T, b.sent, filetree.Tree{})
		onward.source = source
		must(0, onward.copy(nil))
		if got := must(filetree.Read(onward.target)); !maps.Equal(opened(got), opened(b.old)) && !maps.Equal(opened(got), opened(b.new)) {
			b.Errorf("it has passed on %q", opened(got))
		}
	})
}

// The later copy has another destination, so it does not recover the first.
func TestRecoveryLeavesACopyThatHasReplacedAllItsLinks(t *testing.T) {
	atEveryPoint(t, func(b *bench, count *atomic.Int64, at int) {
		b.commit(failing(count, at, forever, context.Canceled))
		sent := filetree.Tree{}
		for name, n := range b.sent {
			if !n.Mode.IsDir() {
				n.Data = "later"
			}
			sent["run/"+name] = n
		}
		sent["run"] = b.sent["run"]
		later := setBench(b.T, sent, filetree.Tree{})
		later.root.Close()
		later.root, later.to = must(os.OpenRoot(filepath.Dir(b.target))), filepath.Base(b.target)
		must(0, later.copy(nil))
		_ = Recover(b.Context(), b.root) // it may warn that it keeps the old files apart
		for name := range opened(b.sent) {
			b.holds(name, "later")
		}
	})
}
