package cli

import (
	"fmt"
	"strings"
	"testing"
)

func TestStepsAreChosenAsTheyWereMeantOrRefused(t *testing.T) {
	for _, c := range []struct {
		args string
		last uint
		want string
	}{
		{"", 0, `""`}, {"run-17", 0, `"run-17"`}, {"17", 0, `"" [17]`}, {"17 3-5", 0, `"17" [3 4 5]`}, {"17", 2, `"17" [11 12]`}, {"", 9, `"" [10 11 12]`},
		{"job x", 0, "is no step"}, {"5-3", 0, "is no step"}, {"job 3-", 0, "is no step"}, {"job 99999999999999999999", 0, "is no step"},
		{"0-100", 0, "at most 100"}, {"", 101, "at most 100"}, {"job 3", 1, "not both"},
	} {
		choice, err := (&stepChoice{last: c.last}).parse(strings.Fields(c.args))
		got := fmt.Sprintf("%q", choice.Job)
		if err == nil && choice.Steps != nil {
			got += fmt.Sprint(" ", choice.Steps(10, 12))
		}
		if (err == nil && got != c.want) || (err != nil && !strings.Contains(err.Error(), c.want)) {
			t.Errorf("%q with --last %d: %s, %v; want %s", c.args, c.last, got, err, c.want)
		}
	}
}
