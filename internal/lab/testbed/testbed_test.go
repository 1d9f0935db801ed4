package testbed

import "testing"

// ending notes how a test was first told to end.
type ending struct {
	testing.TB
	how []string
}

func (e *ending) Fatal(...any) { e.how = append(e.how, "failed") }
func (e *ending) Skip(...any)  { e.how = append(e.how, "skipped") }

func TestOnlyCIFailsForWhatTheMachineLacks(t *testing.T) {
	for ci, want := range map[string]string{"true": "failed", "": "skipped"} {
		t.Setenv("CI", ci)
		test := &ending{TB: t}
		Lacks(test, "no namespaces")
		if test.how[0] != want {
			t.Errorf("with CI=%q the test %s", ci, test.how[0])
		}
	}
}
