package elastic

import (
	"bytes"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
)

func TestManySitesDoNotRepeatTheirSeats(t *testing.T) {
	const sites = 16
	c := newClub(t, sites)
	post := c.at(0, 0).post
	send, largest := post.cfg.Send, 0
	post.cfg.Send = func(to mesh.Host, msg []byte) {
		if to.Site == 1 {
			largest = max(largest, len(msg))
		}
		send(to, msg)
	}
	c.start(sites - 1)
	c.run(time.Second)
	c.wantMembers(mesh.Below(sites - 1))
	largest = 0
	if c.vote(mesh.Below(sites-1)) != 1 || largest == 0 || largest > len(post.record.lists()) {
		t.Errorf("a notice had %d bytes, and the seats have %d", largest, len(post.record.lists()))
	}
}

func TestABriefIsRestoredOnlyWithTheSameLists(t *testing.T) {
	n, from := sampleNotice(), mesh.Host{Site: 1}
	brief := abridge(n.encode(), n.record.lists())
	later := n.record.reseated(mesh.SetOf(0), nil)
	for name, p := range map[string]*post{
		"its own":      {cut: n.record.lists()},
		"the sender's": {cut: later.lists(), remotes: []*contact{{host: from, last: n}}},
	} {
		if got, ok := p.restore(from, brief); !ok || !bytes.Equal(got, n.encode()) || len(brief) >= len(got) {
			t.Errorf("it was not restored from %s", name)
		}
		for size := range brief {
			if got, ok := p.restore(from, brief[:size]); ok {
				if _, err := decodeNotice(got); err == nil {
					t.Errorf("%d of %d bytes were taken for a notice", size, len(brief))
				}
			}
		}
	}
	if _, ok := (&post{cut: later.lists()}).restore(from, brief); ok {
		t.Error("it was restored with other seats")
	}
}
