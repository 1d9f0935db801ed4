package transfer

import (
	"os"
	"strconv"
)

var Dups int
var knobI, knobE, knobP = knob("I", 1), knob("E", 10), knob("P", 1)
var knobB, knobL = knob("B", 8), knob("L", 15)

func knob(n string, d int) int {
	if v, err := strconv.Atoi(os.Getenv("K" + n)); err == nil {
		return v
	}
	return d
}
