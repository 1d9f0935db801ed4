package planner
import "github.com/braid-net/braid/internal/proto/knob"
var kEX = knob.F("EX",1)
var kFL = knob.F("FL",0)
var kHC = knob.F("HC",0.25)
var kLP = knob.F("LP",0)
var kCAP = knob.F("CAP",1)
var kPEN = knob.F("PEN",0)
var kSP = knob.F("SP",1)
var kSOFT = knob.F("SOFT",0)
