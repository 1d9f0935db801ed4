package cli

import (
	"strings"
	"testing"

	"github.com/braid-net/braid/internal/sys/config"
)

func TestAFlagIsReadAsItWasMeantOrRefused(t *testing.T) {
	const refused = ""
	for _, test := range []struct{ command, flag, typed, want string }{
		{"bench", "first-host", "010", "10"},
		{"bench", "first-host", "00", "0"},
		{"bench", "hosts", "08", "8"},
		{"cert renew", "days", "030", "30"},
		{"bench", "sites", "a,b", "[a,b]"},
		{"bench", "hosts", "0", refused},
		{"bench", "hosts", "2.5", refused},
		{"bench", "sites", "", refused},
		{"page", "listen", "", refused},
		{"ping", "count", "0", refused},
		{"init", "out", "", refused},
	} {
		cmd, _, _ := newRootCommand().Find(strings.Fields(test.command))
		got := refused
		err := cmd.ParseFlags([]string{"--" + test.flag, test.typed})
		if err == nil {
			got = cmd.Flag(test.flag).Value.String()
		}
		if got != test.want {
			t.Errorf("%+v: got %q and %v", test, got, err)
		}
	}
}

func TestOnlyAnAllowFlagWithNoCommaAdmitsEverySite(t *testing.T) {
	for text, want := range map[string]bool{"store:443": true, "store:443,east": true, "store:443,west": false, "store:443,": false} {
		rules, err := withFlags(config.Forward{}, []string{text}, nil)
		if err != nil || rules.Allow[0].Admits("east") != want {
			t.Errorf("%s gives %+v and %v", text, rules, err)
		}
	}
}
