package runstore

import (
	"io"
	"os"
	"time"

	"github.com/braid-net/braid/internal/proto/drive"
	"github.com/braid-net/braid/internal/proto/panel"
)

// A disk that takes hungRead for one piece hangs. One that is only slow is waited for, however large the file.
const (
	hungRead = 2 * panel.SlowDisk
	piece    = 256 << 10
)

// preloader reads a file into the kernel's cache before it is opened, since nothing can interrupt an open that hangs.
type preloader struct {
	progress drive.Signal // closed at the end; nil unless a reading is under way
}

// load reports whether the disk has answered, be it with an error. It does not wait again for a reading that has hung.
func (p *preloader) load(path string) bool {
	patience := time.Millisecond
	if p.progress == nil {
		p.progress, patience = drive.NewSignal(), hungRead
		go readAll(path, p.progress)
	}
	for {
		select {
		case _, more := <-p.progress:
			if !more {
				p.progress = nil
				return true
			}
		case <-time.After(patience):
			return false
		}
	}
}

func readAll(path string, progress drive.Signal) {
	defer close(progress)
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return
	}
	defer file.Close()
	for ; err == nil; progress.Raise() {
		_, err = io.CopyN(io.Discard, file, piece)
	}
}
