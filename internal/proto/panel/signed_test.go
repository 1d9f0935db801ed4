package panel

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/lab/badge"
	"github.com/braid-net/braid/internal/proto/keyring"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

var atHome = wire.Header{Route: []mesh.Site{0}}

func ofSigned(verb Verb, n int, v View) Question {
	q := ask(verb, n, v)
	q.Run = q.Run.AsSigned()
	return q
}

func (c *clerk) serve(f *wire.Frame) (*wire.Frame, error) {
	q, err := ReadQuestion(f)
	if err != nil {
		return nil, err
	}
	encode, err := c.Admit(&q)
	if err != nil {
		return nil, err
	}
	return encode(c.ask(q.Question)), nil
}

func (c *clerk) hear(host *Client, q Question) (Answer, error) {
	f, err := c.serve(host.Frame(q, atHome))
	if err != nil {
		return Answer{}, err
	}
	return host.Open(f)
}

func newClient(id int) *Client { return NewClient(badge.Of(mesh.Host{ID: uint16(id)}), 1) }

func TestAnAnswerIsGoodOnlyForTheProcessThatAsked(t *testing.T) {
	c := newOffice(t, 1).clerks[0]
	f, _ := c.serve(newClient(0).Frame(ofSigned(Check, 1, View{}), atHome))
	for _, other := range []*Client{newClient(1), NewClient(badge.Of(mesh.Host{}), 2)} {
		if _, err := other.Open(f); !errors.Is(err, keyring.ErrForged) {
			t.Errorf("another process takes it: %v", err)
		}
	}
}

func TestAQuestionOrAnAnswerThatNobodyHasSignedIsMalformed(t *testing.T) {
	c := newOffice(t, 1).clerks[0]
	for verb := Check; verb <= End; verb++ {
		for _, q := range []Question{ask(verb, 1, View{}), ofSigned(verb, 1, View{})} {
			_, asked := c.serve(wire.Sealed(atHome, q))
			_, answered := newClient(0).Open(wire.Sealed(atHome, c.ask(q)))
			if !errors.Is(asked, wire.ErrMalformed) || !errors.Is(answered, wire.ErrMalformed) {
				t.Errorf("verb %d: %v, and its answer %v", verb, asked, answered)
			}
		}
	}
}

// They have more signers than a page has room for.
func TestWarrantsReachAnEmptyDisk(t *testing.T) {
	o := newOffice(t, 2)
	verbs, want := []Verb{Store, Fence, Close, End}, []Standing{Open, Fenced, Closed, Ended}
	for n := range 300 {
		if _, err := o.clerks[0].hear(newClient(n/2), ofSigned(verbs[n%4], n, view(1, 0))); err != nil {
			t.Fatal(err)
		}
	}
	heir, host := o.clerks[1], newClient(0)
	heir.disk = Memory{}
	heir.start()
	o.wait(time.Second)
	for n := range 300 {
		for range 2 { // from the disk, and then from memory
			if a, err := heir.hear(host, ofSigned(Check, n, View{})); err != nil || a.Standing != want[n%4] {
				t.Fatalf("run %d is %v: %v", n, a.Standing, err)
			}
		}
	}
}

func TestWhatFormat2HasOfASignedRunDoesNotSilenceIt(t *testing.T) {
	c, host := newOffice(t, 1).clerks[0], newClient(0)
	_ = c.disk.Update(func(tx Tx) {
		open := entry{copy: 1, Record: Record{Run: run(1).AsSigned(), Name: name, Standing: Open, View: view(2, 0)}}
		tx.Put(keyRun+open.Run.key(), wire.AppendStored(nil, wire.Format2, open))
		tx.Put(nameKey(name)+open.Run.key(), nil)
		tx.Put(keyRun+run(2).AsSigned().key(), []byte{byte(Ended)})
	})
	for _, q := range []Question{ofSigned(Claim, 3, view(0)), ofSigned(Store, 1, view(2, 0)), ofSigned(Check, 2, View{}), ofSigned(End, 2, View{}), ofSigned(Read, 1, View{})} {
		if a, err := c.hear(host, q); err != nil || a.Refusal != Granted || (q.Verb != Check && a.Standing == Unknown) {
			t.Errorf("verb %d: %v, %v, %v", q.Verb, err, a.Refusal, a.Standing)
		}
	}
}

func TestARelayIsASourceOnlyOnceItHasSignedItsPages(t *testing.T) {
	o := newOffice(t, 2)
	c, signs := o.clerks[0], false
	o.lose = func(p Pull) bool {
		if p.IsPage && !signs {
			p.Signature = nil
			c.TakePull(p, c)
		}
		return p.IsPage && !signs
	}
	c.start()
	for _, signs = range []bool{false, true} {
		o.wait(11 * time.Second)
		if c.CatchingUp(o.now) || c.HasPulled(0) != signs || slices.Contains(c.sources(), o.clerks[1].Address) != signs {
			t.Errorf("its sibling signs: %v; it has pulled: %v; its sources: %v", signs, c.HasPulled(0), c.sources())
		}
	}
}

func FuzzSignedFrames(f *testing.F) {
	relay := func() *clerk {
		c := &clerk{office: new(office)}
		c.start()
		return c
	}
	question := newClient(0).Frame(ofSigned(Fence, 1, view(1, 0)), atHome)
	answer, _ := relay().serve(question)
	f.Add(question.Body())
	f.Add(answer.Body())
	f.Fuzz(func(t *testing.T, body []byte) {
		if frame := wire.With(atHome, body); frame != nil {
			_, _ = relay().serve(frame)
			if a, err := newClient(0).Open(frame); err == nil && a.Standing != Fenced {
				t.Errorf("it takes %+v", a)
			}
		}
	})
}
