package panel

import "testing"

func (c *clerk) noted(n int, note Note) Note {
	q := ask(Check, n, View{})
	q.Note = note
	return c.ask(q).Note
}

func TestASealedNoteRisesOnlyInALaterView(t *testing.T) {
	c := newOffice(t, 1).clerks[0]
	c.noted(1, Note{View: 1, Count: 5})
	c.noted(1, Note{View: 1, Sealed: true})
	if got := c.noted(1, Note{View: 1, Count: 6}); got != (Note{View: 1, Count: 5, Sealed: true}) {
		t.Errorf("in the same view it is %+v", got)
	}
	if got := c.noted(1, Note{View: 2, Count: 6}); got != (Note{View: 2, Count: 6}) {
		t.Errorf("in the next it is %+v", got)
	}
}

func TestARelayNeverDeniesANoteThatItHasTaken(t *testing.T) {
	for name, forget := range map[string]func(*clerk){
		"many other runs": func(c *clerk) {
			for n := range 3 * remembered {
				c.check(2 + n)
			}
		},
		"its end": func(c *clerk) { c.ask(ask(End, 1, View{})) },
	} {
		c := newOffice(t, 1).clerks[0]
		c.noted(1, Note{View: 1, Count: 5})
		forget(c)
		if got := c.noted(1, Note{View: 1, Sealed: true}); got.View == 1 && got.Count != 5 {
			t.Errorf("after %s it is %+v", name, got)
		}
	}
}
