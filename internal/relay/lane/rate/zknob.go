package rate
import "github.com/braid-net/braid/internal/proto/knob"
var kCH = knob.F("CH",6)
var kH = knob.F("H",0)
var kIH = knob.F("IH",0.08)
var kOH = knob.F("OH",0.04)
var kIU = knob.F("IU",0.4)
var kTQ = knob.F("TQ",12)
var kNOUP = knob.F("NOUP",0)
var kMET = knob.F("MET",1)
var kDB = knob.F("DB",0.3)
var kOG = knob.F("OG",1)
