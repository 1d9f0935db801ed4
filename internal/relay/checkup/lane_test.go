package checkup

import (
	"testing"
	"time"
)

func TestALaneThatLosesALittleDoesNotGiveWayToOneThatIsAiling(t *testing.T) {
	for _, otherAils := range []bool{false, true} {
		var l Lane
		for i := range 30 {
			l.Compare(time.Unix(1e9, 0).Add(time.Duration(i)*100*time.Millisecond), LaneReading{Loss: 0.02, Carrying: true}, LaneReading{Ailing: otherAils})
		}
		if l.Ailing() == otherAils {
			t.Errorf("beside one whose ailing is %v, its own is %v", otherAils, l.Ailing())
		}
	}
}
