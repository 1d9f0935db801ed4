package partner

// Greeter is the called relay's side of a call: it says whether it is alone
// at once, and again whenever that changes. The zero value has said nothing yet.
type Greeter struct{ greeted, alone bool }

// Update is called on answering, and then every CheckEvery. If it reports
// true, the caller's Search is to be told.
func (g *Greeter) Update(alone bool) bool {
	before := *g
	*g = Greeter{greeted: true, alone: alone}
	return *g != before
}
