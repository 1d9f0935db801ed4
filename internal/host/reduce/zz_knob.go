package reduce

import (
	"os"
	"strconv"
)

func knob(name string, usual float64) float64 {
	if v, err := strconv.ParseFloat(os.Getenv("X_"+name), 64); err == nil {
		return v
	}
	return usual
}

var (
	xWithdraw = knob("WD", 1)
	xAll      = knob("ALL", 0)
	xWindow   = knob("WIN", 0)
	xLate     = knob("LATE", 0)
	xLink     = knob("LINK", 0.7)
	xBare     = knob("BARE", 1.2)
	xGrow     = knob("GROW", 3)
	xSlack    = knob("SLACK", 0.1)
	xRamp     = knob("RAMP", 1)
	xLog      = knob("LOG", 0)
	xA        = knob("A", 0)
	xB        = knob("B", 0)
	xC        = knob("C", 0)
)
