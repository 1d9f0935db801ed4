package naming

import "github.com/braid-net/braid/internal/proto/panel"

// Unread keeps a job from counting on two relays that have yet to read their files. One is borne, as a bad disk is.
// But relays that share storage hang together, and all that their files say would be lost by going on, and is not by waiting.
// The zero value has heard of none.
type Unread struct{ heeded panel.Voter }

// Heeds reports whether an answer may be used.
func (u *Unread) Heeds(a *panel.Answer) bool {
	if u.heeded.Life != 0 && u.heeded.Address() != a.Voter.Address() {
		return !a.Unread
	}
	u.heeded = panel.Voter{}
	if a.Unread {
		u.heeded = a.Voter
	}
	return true
}
