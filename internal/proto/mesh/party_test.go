package mesh

import "testing"

func TestTheFirstRuleThatCoversAPartyGivesItsWeight(t *testing.T) {
	const token = "-0123456789abcdef0123456789abcdef"
	rules := Rules{{Party{JobParty, "main"}, 400}, {Party{JobParty, "a*b*b"}, 300}, {Party{JobParty, "*-test"}, 50}, {Party{JobParty, "a*"}, 200}, {Party{StreamParty, "*"}, 700}}
	for name, want := range map[string]Weight{
		"main": 400, "main/meeting": 400, "main" + token + "/17/1": 400, "main-2": JobWeight, "mainly": JobWeight, "": JobWeight,
		"abb": 300, "a-b-b": 300, "ab": 200, "a-test": 50, "-test" + token: 50,
	} {
		if got := rules.Badge(PartyOfJob(name)).Weight; got != want {
			t.Errorf("job %q weighs %d, and not %d", name, got, want)
		}
	}
	plain := Badge{0, PlainWeight}
	if rules.Badge(Party{}) != plain || rules.Badge(Party{VersionParty, "main"}) != plain || rules.Badge(Party{StreamParty, "any"}).Weight != 700 {
		t.Error("a rule is for named parties of its own kind")
	}
	id := func(name string) uint32 { return rules.Badge(PartyOfJob(name)).Party }
	if id("run/1") != id("run/2") || id("a1") == id("a2") || id("torch"+token) == id("torch") {
		t.Error("each run has one share, and its own")
	}
}
