package runstore

import (
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/braid-net/braid/internal/lab/known"
	"github.com/braid-net/braid/internal/proto/panel"
)

// A lease makes the file's opening wait, as a disk that hangs would.
func TestARelayThatStartsOnAHungDiskAnswers(t *testing.T) {
	known.Issue(t, "hung-reads-stop-launches", "it answered only when the disk did")
	path := fileWith(t, frozen(t, Format))
	holder, err := os.Open(path)
	must(t, err)
	defer holder.Close()
	_, err = unix.FcntlInt(holder.Fd(), unix.F_SETLEASE, unix.F_RDLCK)
	must(t, err)
	hang := time.AfterFunc(3*panel.SlowDisk, func() { holder.Close() })
	begin(t, path).Answer(about(1, panel.Look))
	if !hang.Stop() {
		t.Error("it answered only when the disk did")
	}
}
