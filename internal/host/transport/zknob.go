package transport
import "github.com/braid-net/braid/internal/proto/knob"
var kND = knob.F("ND",0)
var kTR = knob.F("TR",1.5)
var kEARLY = knob.F("EARLY",0.3)
var kJM = knob.F("JM",1)
