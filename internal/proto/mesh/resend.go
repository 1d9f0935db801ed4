package mesh

// Resend is why a host sent a message again.
type Resend uint8

// The reasons.
const (
	Refused  Resend = iota // its receiver had no room for it yet
	TimedOut               // no acknowledgement came
	Bounced                // a relay gave it up
	Rerouted               // its way failed, or jammed while another was clear
	Resends                // how many there are
)

func (r Resend) String() string {
	return [Resends]string{"refused", "timed_out", "bounced", "rerouted"}[r]
}
