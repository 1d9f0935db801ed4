package cli

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

var destinations = map[string]string{
	"tokyo:models": "[tokyo/0:models]", "tokyo, seoul/02:models/a:b/": "[tokyo/0:models/a:b/ seoul/2:models/a:b/]", "*:m": "[a/0:m b/0:m]",
	"second.pt": "[]", "tokyo:": "[]", ":models": "[]", "tokyo,:models": "[]", "tokyo/x:models": "[]",
}

func FuzzDestination(f *testing.F) {
	for text := range destinations {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		got, err := parseTargets([]string{text}, []string{"a", "b"})
		if want, known := destinations[text]; (known && fmt.Sprint(got) != want) || (err == nil) != (len(got) > 0) {
			t.Errorf("%q gave %v, %v", text, got, err)
		}
	})
}

func TestTheBarShowsTheSlowestTarget(t *testing.T) {
	var out strings.Builder
	bar := progressBar{out: &out, began: time.Now().Add(-time.Minute), held: []int64{250e6, 0}}
	bar.update(1, 900e6, 1e9)
	if !strings.HasPrefix(out.String(), "[======                  ]  25%  250 of 1000 MB") {
		t.Error(out.String())
	}
}
