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
	xLate     = knob("LATE", 2)
	xLink     = knob("LINK", 1)
	xBare     = knob("BARE", 1.2)
	xGrow     = knob("GROW", 6)
	xSlack    = knob("SLACK", 0.1)
	xRamp     = knob("RAMP", 0.3)
	knobProv  = knob("PROV", 1)
	xStar     = knob("STAR", 0.7)
	xMargin   = knob("MARGIN", 1)
	xMem      = knob("MEM", 1)
	xRetell   = knob("RETELL", 1.04)
	xDue      = knob("DUE", 0.9)
	xLog      = knob("LOG", 0)
	xA        = knob("A", 3)
	xB        = knob("B", 0.12)
	xC        = knob("C", 0.1)
)
