package panel

import (
	"errors"
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/braid-net/braid/internal/lab/badge"
	"github.com/braid-net/braid/internal/proto/keyring"
	"github.com/braid-net/braid/internal/proto/mesh"
)

// subject is a node whose authority has issued only the badges with its own serial.
type subject struct{ *badge.Badge }

func under(authority byte, b *badge.Badge) subject {
	b.Serial = authority
	return subject{b}
}

func (s subject) CheckAnyHost(c []byte) (keyring.Signer, error) {
	if c[0] != s.Serial {
		return nil, errors.New("another authority's")
	}
	return s.Badge.CheckAnyHost(c)
}

func hostUnder(authority byte) *Client { return NewClient(under(authority, badge.Of(mesh.Host{})), 1) }

func (c *clerk) startUnder(authority byte) {
	c.Desk = NewDesk(startAt(c.Address, &c.disk), under(authority, badge.OfRelay(c.Site, c.Relay, lives)), func() {})
}

func (c *clerk) mustHear(authority byte, q Question) Answer {
	c.office.Helper()
	a, err := c.hear(hostUnder(authority), q)
	if err != nil {
		c.office.Fatalf("verb %d of %v under authority %d: %v", q.Verb, q.Run, authority, err)
	}
	return a
}

func TestRunsOfAnotherAuthorityAreNeitherShownNorChanged(t *testing.T) {
	for _, fault := range []error{nil, errFull} {
		o := newOffice(t, 1)
		c, verbs := o.clerks[0], []Verb{Store, Fence, Close, End}
		var before []Answer
		for n, verb := range verbs {
			c.mustHear(0, ofSigned(verb, n, view(1, 0)))
			before = append(before, c.mustHear(0, ofSigned(Read, n, View{})))
		}
		c.ask(ask(End, 8, View{}))

		c.disk.Fault = fault
		c.startUnder(1)
		c.HostEnded(here)
		if a := c.mustHear(1, ofSigned(Claim, 9, view(0))); a.Refusal != Granted || len(a.Records) > 0 {
			t.Errorf("founders are told %+v", a)
		}
		for n := range verbs {
			if a := c.mustHear(1, ofSigned(Store, n, view(2, 0))); a.Refusal == Granted || a.Standing != Unknown {
				t.Errorf("run %d is stored anew: %+v", n, a)
			}
		}
		if got := c.check(8).Standing; got != Ended {
			t.Errorf("a run that needs no warrant is %v", got)
		}
		c.disk.Fault = nil
		o.wait(2 * retryDisk)

		c.startUnder(0)
		for n, want := range before {
			want.Voter.Life, want.CatchingUp = c.self.Life, true
			if got := c.mustHear(0, ofSigned(Read, n, View{})); !reflect.DeepEqual(got, want) {
				t.Errorf("run %d was %+v, and is %+v", n, want, got)
			}
		}
	}
}

func TestRelaysCatchUpAndAgreeOnEndsThroughDrawnAuthorities(t *testing.T) {
	o, random := newOffice(t, 3), rand.New(rand.NewPCG(1, 2))
	want := [3]map[int]Standing{{}, {}, {}}
	for n := range 24 {
		authority := byte(random.IntN(len(want)))
		o.clerks[1+random.IntN(2)].disk = Memory{}
		for _, c := range o.clerks {
			c.startUnder(authority)
		}
		verb := []Verb{Store, Fence, Close, End, End}[random.IntN(5)]
		want[authority][n] = o.clerks[0].mustHear(authority, ofSigned(verb, n, view(1, 0))).Standing
		o.wait(2 * compareEvery)
		for _, c := range o.clerks {
			if c.CatchingUp(o.now) || !c.HasPulled(0) || c.ends != o.clerks[0].ends {
				t.Fatalf("round %d: %v has the sources %v and the sum %x, against %x", n, c.Address, c.sources(), c.ends, o.clerks[0].ends)
			}
			for id, standing := range want[authority] {
				if got := c.mustHear(authority, ofSigned(Check, id, View{})).Standing; got != standing {
					t.Fatalf("round %d: at %v run %d is %v, not %v", n, c.Address, id, got, standing)
				}
			}
		}
	}
}
