package relay
import "github.com/braid-net/braid/internal/proto/knob"
var kG = knob.F("G",1)
