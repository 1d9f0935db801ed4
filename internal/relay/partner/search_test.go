package partner

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"
)

// script is a far site that a test speaks for. It logs all that the search does, with the time.
type script struct {
	sick []string
	*testing.T
	search     *Search[string]
	start, now time.Time
	relays     []string
	latest     map[string]*call
	log        []string
	laneDown   bool
	busy       bool
	crawls     bool
	handshake  time.Duration
}

type call struct {
	*script
	to string
}

func newScript(t *testing.T, relays ...string) *script {
	s := &script{T: t, start: time.Unix(1e9, 0), relays: relays, latest: map[string]*call{}}
	s.now = s.start
	s.search = NewSearch(s, s.now)
	s.wait(0)
	return s
}

// paired returns a script whose lane to the given relay opened at time 0.
func paired(t *testing.T, with string, relays ...string) *script {
	s := newScript(t, relays...)
	for _, r := range relays[:slices.Index(relays, with)] {
		s.ends(r)
	}
	s.says(with, false)
	s.log = nil
	return s
}

func (s *script) Sick(relay string) bool { return slices.Contains(s.sick, relay) }

func (*script) Promising(string) bool { return true }

func (*script) Sought(string) bool { return false }

func (s *script) Busy() bool { return s.busy }

func (s *script) Crawls() bool { return s.crawls }

func (s *script) Unhurried() bool { return false }

func (s *script) Candidates() []string { return s.relays }

func (s *script) Call(to string) Call {
	s.latest[to] = &call{s, to}
	s.latest[to].note("call")
	return s.latest[to]
}

func (c *call) OpenLane()    { c.note("open") }
func (c *call) LaneUp() bool { return !c.laneDown }
func (c *call) HangUp()      { c.note("drop") }

func (c *call) Grace() time.Duration { return GraceAfter(c.handshake) }

func (c *call) note(verb string) {
	c.log = append(c.log, fmt.Sprint(c.now.Sub(c.start), " ", verb, " ", c.to))
}

func (s *script) says(relay string, alone bool) { s.search.Heard(s.now, s.latest[relay], alone) }
func (s *script) ends(relay string)             { s.search.Ended(s.now, s.latest[relay]) }

func (s *script) wait(d time.Duration) {
	end := s.now.Add(d)
	for due := s.search.Deadline(); !due.After(end); due = s.search.Deadline() {
		s.now = due
		s.search.Tick(due)
		if !s.search.Deadline().After(due) {
			s.Fatal("it wants another tick at once")
		}
	}
	s.now = end
}

// expect checks what has been done since it was last called.
func (s *script) expect(want string) {
	s.Helper()
	if got := strings.Join(s.log, ", "); got != want {
		s.Fatalf("got  %q\nwant %q", got, want)
	}
	s.log = nil
}

func TestOwnPartnerIsKept(t *testing.T) {
	s := newScript(t, "a", "b")
	s.says("a", false)
	s.wait(time.Minute)
	s.expect("0s call a, 0s open a")
	s.search.Close()
	s.expect("1m0s drop a")
}

func TestOthersAreCalledAfterAHeadStartAndTheFirstAnswerWins(t *testing.T) {
	s := newScript(t, "a", "b", "c", "d")
	s.wait(1200 * time.Millisecond)
	s.expect("0s call a, 1s call b, 1.15s call c")
	s.says("b", false)
	s.says("a", false) // too late
	s.ends("c")
	s.wait(time.Second)
	s.expect("1.2s drop a, 1.2s drop c, 1.2s open b")
}

func TestASickPartnerIsLeftUntilItRecovers(t *testing.T) {
	s := paired(t, "a", "a", "b")
	s.sick = []string{"a"}
	s.wait(ReturnEvery)
	s.says("b", false)
	s.wait(5 * ReturnEvery)
	s.expect("2s call b, 2s drop a, 2s open b")
	s.sick = nil
	s.wait(ReturnEvery)
	s.expect("14s call a")
}

func TestOnlyTheLatestCallsFailureHurriesTheNext(t *testing.T) {
	s := newScript(t, "a", "b", "c")
	s.wait(time.Second)
	s.ends("a")
	s.expect("0s call a, 1s call b, 1s drop a")
	s.ends("b")
	s.wait(time.Minute)
	s.expect("1s drop b, 1s call c")
}

func TestFailedRoundsBackOffUntilOneSucceeds(t *testing.T) {
	s := newScript(t, "a")
	for _, gap := range []time.Duration{150, 300, 600, 1000, 1000} {
		s.ends("a")
		s.log = nil
		s.wait(gap * time.Millisecond)
		s.expect(fmt.Sprint(s.now.Sub(s.start), " call a"))
	}
	s.says("a", false)
	s.ends("a")
	s.ends("a")
	s.wait(time.Second)
	s.expect("3.05s open a, 3.05s drop a, 3.05s call a, 3.05s drop a, 3.2s call a")
}

func TestStandInIsLeftForTheOwnPartnerUnlessThatIsAlone(t *testing.T) {
	s := paired(t, "c", "a", "b", "c")
	s.wait(3 * time.Second)
	s.says("a", true)
	s.wait(2 * time.Second)
	s.expect("2s call a, 3s drop a, 5s call a")
	s.says("a", false)
	s.expect("5s drop c, 5s open a")
}

func TestAWorkingStandInIsLeftInALullIfThereIsOne(t *testing.T) {
	s := paired(t, "b", "a", "b")
	s.busy = true
	s.wait(5 * time.Second)
	s.busy = false
	s.wait(ReturnEvery)
	s.expect("6s call a")

	s = paired(t, "b", "a", "b")
	s.busy = true
	s.wait(lullPatience + time.Second)
	s.expect("30s call a")
}

func TestAloneRelaysTakeTurns(t *testing.T) {
	s := paired(t, "b", "a", "b", "c")
	s.says("b", true)
	s.wait(ReturnEvery)
	s.says("c", true)
	s.wait(ReturnEvery)
	s.says("a", true)
	s.expect("2s call c, 2s drop b, 2s open c, 4s call a, 4s drop c, 4s open a")
	s.says("a", false)
	s.wait(time.Minute)
	s.expect("")
}

func TestAlonePartnerIsBetterThanNone(t *testing.T) {
	s := newScript(t, "a")
	s.says("a", true)
	s.wait(time.Minute)
	s.expect("0s call a, 0s open a")
}

func TestPartnerIsGivenUpWhenItsLaneStaysDown(t *testing.T) {
	s := paired(t, "a", "a", "b")
	s.laneDown = true
	s.wait(5 * time.Second)
	s.laneDown = false
	s.wait(time.Second)
	s.laneDown = true
	s.wait(giveUpTime)
	s.expect("12s drop a, 12s call a")
}

func TestRelayThatHasSleptKeepsItsPartner(t *testing.T) {
	s := paired(t, "a", "a", "b")
	s.now = s.now.Add(2 * giveUpTime)
	s.search.Tick(s.now)
	s.wait(time.Minute)
	s.expect("")
}

func TestLosingThePartnerEndsTheTryForABetterOne(t *testing.T) {
	s := paired(t, "b", "a", "b")
	s.wait(ReturnEvery)
	stale := s.latest["a"]
	s.ends("b")
	s.search.Heard(s.now, stale, false)
	s.expect("2s call a, 2s drop a, 2s drop b, 2s call a")
}

func TestItFollowsTheListOfRelays(t *testing.T) {
	s := newScript(t)
	s.wait(time.Second)
	s.relays = []string{"a"}
	s.wait(time.Second)
	s.says("a", false)
	s.relays = nil
	s.wait(ReturnEvery)
	s.relays = []string{"b"}
	s.wait(ReturnEvery)
	s.expect("1.05s call a, 2s open a, 6s call b")
}

func TestOwnFirstSpreadsLanes(t *testing.T) {
	for _, c := range []struct {
		far        string
		place, own int
		want       string
	}{{"abcd", 1, 4, "bcda"}, {"abcd", 1, 2, "cdab"}, {"ab", 1, 4, "ab"}, {"ab", 3, 4, "ba"}, {"ab", 0, 0, "ab"}, {"", 1, 2, ""}} {
		if got := string(OwnFirst([]byte(c.far), c.place, c.own)); got != c.want {
			t.Errorf("%+v: got %q", c, got)
		}
	}
}

func TestGreeterTellsAtOnceAndThenOnlyChanges(t *testing.T) {
	var g Greeter
	var told []bool
	for _, alone := range []bool{false, false, true, true, false} {
		told = append(told, g.Update(alone))
	}
	if !slices.Equal(told, []bool{true, false, true, false, true}) {
		t.Fatal(told)
	}
}

func TestAStandInThatCrawlsIsLeftOnlyInALull(t *testing.T) {
	s := paired(t, "b", "a", "b")
	s.busy, s.crawls = true, true
	s.wait(2*lullPatience + time.Second)
	s.busy = false
	s.wait(ReturnEvery)
	s.expect("1m2s call a")
}

func TestANewLaneHasTimeForHandshakesAsSlowAsItsCalls(t *testing.T) {
	s := newScript(t, "a")
	s.laneDown, s.handshake = true, 4*time.Second
	s.says("a", false)
	s.wait(15 * time.Second)
	s.expect("0s call a, 0s open a")
	s.laneDown = false
	s.wait(time.Second)
	s.laneDown = true // once it has worked, it is given up as soon as any
	s.wait(giveUpTime)
	s.expect("22s drop a, 22s call a")
	s.says("a", false)
	s.wait(24 * time.Second)
	s.expect("22s open a, 46s drop a, 46s call a")
}

func TestALaneThatIsUpAtOnceAndThenChokesKeepsItsGrace(t *testing.T) {
	s := newScript(t, "a")
	s.handshake = 4 * time.Second
	s.says("a", false)
	s.wait(2 * time.Second)
	s.laneDown = true
	s.wait(22 * time.Second)
	s.expect("0s call a, 0s open a, 24s drop a, 24s call a")
	s.laneDown = false
	s.says("a", false)
	s.wait(20 * time.Second)
	s.laneDown = true // the grace has run out
	s.wait(giveUpTime)
	s.expect("24s open a, 50s drop a, 50s call a")
}
