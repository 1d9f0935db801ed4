package commit

import (
	"crypto/hmac"
	"encoding/binary"
	"slices"

	"github.com/braid-net/braid/internal/proto/keyring"
	"github.com/braid-net/braid/internal/proto/panel"
	"github.com/braid-net/braid/internal/proto/wire"
)

// A run's hosts sign what they leave with relays, so that no relay can make up a will or a view, or alter one.
//
// They sign with HMAC-SHA-256, under a secret of the run's own. Its first founder draws that, and it goes with every word of
// the run from host to host, which relays cannot read. Only a host that has heard of a run from another acts on its wills
// and views, so each has the secret by then. No certificate has a part in it, and so keys may be renewed or revoked meanwhile.

// Secret is a run's.
type Secret [16]byte

// purpose keeps a signature for one thing from passing for another's.
type purpose uint8

const (
	forWill     purpose = iota + 1
	forChosen           // a view that its run has come to
	forProposed         // one that a ballot has proposed, and that may never be chosen
	forNote
)

func (s Secret) sign(p purpose, text []byte) []byte {
	return keyring.Tag(s[:], []byte{byte(p)}, text)
}

// A view's signature follows its State, which relays keep as it is. So does its revision, which wire.Format2 leaves out.
const (
	revisionSize, signatureSize = 4, 16
	trailerSize                 = revisionSize + signatureSize
)

// occasion is all that a view is signed for.
type occasion struct {
	purpose purpose
	run     panel.RunID
	after   uint64 // the view whose successor is proposed,
	ballot  panel.Ballot
}

func (s Secret) signatureOf(o occasion, view panel.View) []byte {
	text := binary.BigEndian.AppendUint32(wire.AppendStored(nil, wire.Format2, o), view.Revision)
	return s.sign(o.purpose, wire.AppendStored(text, wire.Format2, view))[:signatureSize]
}

func (s Secret) signed(o occasion, view panel.View) panel.View {
	view.State = slices.Concat(view.State, binary.BigEndian.AppendUint32(nil, view.Revision), s.signatureOf(o, view))
	return view
}

// verify undoes signed, and reports whether it could. Otherwise the view stays as it is.
func (s Secret) verify(o occasion, view *panel.View) bool {
	end := len(view.State) - trailerSize
	if end < 0 {
		return false
	}
	bare := *view
	bare.State, bare.Revision = view.State[:end:end], binary.BigEndian.Uint32(view.State[end:])
	if !hmac.Equal(view.State[end+revisionSize:], s.signatureOf(o, bare)) {
		return false
	}
	*view = bare
	return true
}

// signViews returns a question with its views signed.
func (s Secret) signViews(q panel.Question) panel.Question {
	if q.View.Number == 0 {
		return q
	}
	if q.Verb == panel.Accept {
		q.Successor = s.signed(occasion{forProposed, q.Run, q.View.Number, q.Ballot}, q.Successor)
	}
	q.View = s.signed(occasion{purpose: forChosen, run: q.Run}, q.View)
	return q
}

// genuine reports whether an answer may be believed: a later view in it has been chosen, and
// a successor that it says was accepted has been proposed in that ballot. It takes their signatures off.
func (v *Views) genuine(a *panel.Answer) bool {
	r, ok := a.Record()
	if !ok || a.Run != v.Run {
		return true
	}
	if r.View.Number > v.Present.Number {
		ok = v.Secret.verify(occasion{purpose: forChosen, run: v.Run}, &r.View)
	}
	if a.Verb == panel.Prepare && a.Refusal == panel.Granted && r.Accepted != (panel.Ballot{}) {
		ok = v.Secret.verify(occasion{forProposed, v.Run, v.Present.Number, r.Accepted}, &r.Successor) && ok
	}
	a.Records = []panel.Record{r}
	return ok
}
