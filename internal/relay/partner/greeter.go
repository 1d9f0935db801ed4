package partner

// Greeter is the called relay's side of a call: it says whether it is secluded
// at once, and again whenever that changes. The zero value has said nothing yet.
type Greeter struct{ greeted, secluded bool }

// MustTell is asked on answering, and then every CheckEvery. If it reports
// true, the caller's Search is to hear of secluded.
func (g *Greeter) MustTell(secluded bool) bool {
	before := *g
	*g = Greeter{greeted: true, secluded: secluded}
	return *g != before
}
