// Emulator calibrates the lab's links: their delay, loss and capacity as ping and
// iperf3 see them, and the emulator's own cost and lateness on a busy mesh.
//
//	go run ./bench/emulator links
//	go run ./bench/emulator [-burst N] [-hogs N] mesh
package main

import (
	"flag"
	"fmt"
	"os"

	"github.com/braid-net/braid/internal/lab/wan"
)

var (
	seconds = flag.Int("seconds", 5, "length of each measurement")
	burst   = flag.Int("burst", 20, "mesh: segments in each UDP burst")
	hogs    = flag.Int("hogs", 0, "mesh: busy processes to run beside it")
	nodes   = flag.Int("nodes", 4, "mesh: senders at each site")
)

func main() {
	flag.Parse()
	var err error
	switch flag.Arg(0) {
	case "links":
		wan.Enter()
		err = calibrateLinks()
	case "mesh":
		wan.Enter()
		err = loadMesh()
	case "blast":
		err = blast(flag.Args()[1:])
	case "hog":
		hog()
	default:
		err = fmt.Errorf("no measurement is called %q; use links or mesh", flag.Arg(0))
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "emulator:", err)
		os.Exit(1)
	}
}
