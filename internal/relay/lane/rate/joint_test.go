package rate

import (
	gotest "testing" // a mode has that name
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
)

func (s *Site) answerJointly(links int, result func(link int) jointResult) {
	for i := range links {
		s.joint.results = append(s.joint.results, new(result(i)))
	}
	s.learnJointly()
}

func TestAJointProbeThatWasHardlySentIsRepeatedButNotForEver(t *gotest.T) {
	var s Site
	for try := range mostFailures + 1 {
		if s.joint.offered > 0 {
			t.Fatalf("after %d tries the links are taken to be independent", try)
		}
		s.answerJointly(10, func(int) jointResult { return jointResult{offered: 1e6, sent: 1e5, arrived: 1e5} })
	}
	if s.joint.offered == 0 || s.out.capacity > 0 {
		t.Errorf("in the end it has tried %.0f, and believes %.0f", s.joint.offered, s.out.capacity)
	}
}

func TestAFewLateLanesDoNotHideAnUplink(t *gotest.T) {
	var s Site
	s.answerJointly(20, func(link int) jointResult {
		if link < 4 {
			return jointResult{offered: 1e6, sent: 1e6, arrived: 1e6}
		}
		return jointResult{offered: 1e6, sent: 1e6, arrived: 25e4, slowed: true}
	})
	if s.out.capacity != 8e6 {
		t.Errorf("it believes %.0f", s.out.capacity)
	}
}

func TestOnlyManyLinksShowAnUplinkThatIsNearlyTheirSum(t *gotest.T) {
	for witnesses, want := range map[int]bool{3: false, 15: true} {
		var u uplink
		for range 40 {
			u.observe(mesh.Load{Rate: 30e6, Capacity: 33e6, Witnesses: witnesses, Queue: 40 * time.Millisecond}, 40*time.Millisecond, false)
		}
		if told := u.within(0); (told > 0) != want {
			t.Errorf("with %d links it tells of %.0f", witnesses, told)
		}
	}
}
