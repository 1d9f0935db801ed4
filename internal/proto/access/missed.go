package access

// Misses reports whether a relay that this node was using has just stopped answering. One that has long been gone costs no step anything.
func (s *Set) Misses(r *Relay) bool {
	return !r.alive && !r.spared && !r.presumed && !r.heard.IsZero() && s.checked.Sub(r.heard) < Heartbeat
}
