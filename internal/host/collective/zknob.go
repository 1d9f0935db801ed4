package collective
import "github.com/braid-net/braid/internal/proto/knob"
var kX = knob.F("X",2)
var kTIE = knob.F("TIE",1)
var kHEAD = knob.F("HEAD",0)
var kLOOK = knob.F("LOOK",0.3)
