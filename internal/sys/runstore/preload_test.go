package runstore

import (
	"os"
	"reflect"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/braid-net/braid/internal/proto/panel"
)

// A lease makes the file's opening wait, as a disk that hangs would.
func TestARelayThatStartsOnAHungDiskAnswers(t *testing.T) {
	path := fileWith(t, frozen(t, Format))
	holder, err := os.Open(path)
	must(t, err)
	defer holder.Close()
	_, err = unix.FcntlInt(holder.Fd(), unix.F_SETLEASE, unix.F_RDLCK)
	must(t, err)
	hang := time.AfterFunc(3*panel.SlowDisk, func() { holder.Close() })
	l := begin(t, path)
	l.Answer(about(1, panel.Look))
	if !hang.Stop() {
		t.Error("it answered only when the disk did")
	}
	if vote := l.Answer(about(1, panel.Prepare)); vote.Voter.Copy != 0 || !vote.Unsaved {
		t.Errorf("it votes as if it had lost its file: %+v", vote)
	}
	holder.Close()
	for l.Answer(about(1, panel.Read)).Unsaved {
		l.Sync()
	}
	if !reflect.DeepEqual(account(l.Acceptor), whole) {
		t.Error("it lacks what the file has")
	}
}
