package mesh

// Purpose is why bytes were given to a link.
type Purpose uint8

// Between them they cover every byte of a UDP lane's packets.
const (
	First    Purpose = iota // chunks, the first time over each link
	Resent                  // chunks that a host or a relay sent again
	Parity                  // sent with a frame, in case of loss
	Repair                  // sent after a loss
	Probes                  // padding, to measure a link or its MTU
	Control                 // control frames, pings and acknowledgements
	Headers                 // of IP, UDP and the lane
	Purposes                // how many there are
)

func (p Purpose) String() string {
	return [Purposes]string{"first", "resent", "parity", "repair", "probes", "control", "headers"}[p]
}

// Sent counts bytes by purpose.
type Sent [Purposes]uint64

// Add adds other to s.
func (s *Sent) Add(other Sent) {
	for p, bytes := range other {
		s[p] += bytes
	}
}

// Total returns the bytes of all purposes.
func (s Sent) Total() (total uint64) {
	for _, bytes := range s {
		total += bytes
	}
	return total
}

// ByName returns the counts as reports show them.
func (s Sent) ByName() map[string]uint64 {
	named := make(map[string]uint64)
	for p := range Purposes {
		named[p.String()] = s[p]
	}
	return named
}
