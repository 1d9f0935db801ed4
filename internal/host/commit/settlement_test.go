package commit

import (
	"testing"

	"github.com/braid-net/braid/internal/proto/mesh"
)

func TestWhatSealsSettle(t *testing.T) {
	blank, commit, abort := &Acceptor[string]{}, &Acceptor[string]{Fast, Fast, "commit"}, &Acceptor[string]{40, 40, "abort"}
	for _, c := range []struct {
		delegates int
		sealed    []*Acceptor[string] // nil for a host that is no delegate
		voted     bool
		want      settlement
		value     string
	}{
		{2, []*Acceptor[string]{blank}, true, Undecided, ""},
		{4, []*Acceptor[string]{commit, blank}, true, Decided, "commit"},
		{4, []*Acceptor[string]{abort, commit}, true, Decided, "abort"},
		{3, []*Acceptor[string]{commit, nil, nil}, true, Unknown, "commit"},
		{3, []*Acceptor[string]{blank}, false, Abandoned, ""},
		{1, []*Acceptor[string]{nil}, false, Abandoned, ""},
		{1, nil, false, Unknown, ""},
	} {
		var s Seals[string]
		for site, a := range c.sealed {
			s.Add(mesh.Site(site), a, c.voted)
		}
		if got := s.Settle(c.delegates, func() Testimony { return Unreadable }); got != c.want || s.Latest.Value != c.value {
			t.Errorf("%+v: got %d, %q", c, got, s.Latest.Value)
		}
	}
}
