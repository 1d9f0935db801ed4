package braid

import "testing"

func TestADoubtNamesASiteOnlyIfItHasOne(t *testing.T) {
	for want, doubt := range map[string]*InDoubtError{
		"step 7 is in doubt: waiting for east: it is silent": {Step: 7, Site: "east", Reason: "it is silent"},
		"step 7 is in doubt: an agent is being restarted":    {Step: 7, Reason: "an agent is being restarted"},
	} {
		if got := doubt.Error(); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}
