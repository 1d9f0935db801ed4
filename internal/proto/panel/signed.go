package panel

import (
	"crypto/hmac"
	"crypto/sha256"
	"errors"
	"slices"

	"github.com/braid-net/braid/internal/proto/keyring"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

// Questions, answers and pages pass through other relays, so each shows who wrote it.
//
//	question  its sealed block | {asking} | the host's signature
//	answer    its sealed block | {answering} | tag
//
// A step hears every relay of its site, so answers have a tag, which costs far less to check than a signature. Its key is from the two processes' shares.
// A relay tags only its answer to a question that this very process has signed, and the answer repeats the Ticket.
// So all that a relay on the way can do is lose, delay or repeat what was truly said, as any network may.

const tagSize = 16

// ErrUnwarranted is for an answer that its voter has given, with a fact that no host has signed.
var ErrUnwarranted = errors.New("it has a fact with no good warrant")

// ErrStranger is for a question that leaves out a certificate which the relay lacks. See Desk.Plea.
var ErrStranger = errors.New("its host's certificate is not known")

// asking follows a question.
type asking struct {
	Incarnation uint64
	Share       keyring.Share
	Signer      [digestSize]byte // the digest of its certificate
	Met         mesh.HostSet     // the site's relays whose cards it has
}

// answering follows an answer.
type answering struct {
	Incarnation uint64 // the asker's: every process of its host gets a copy
	Card        []card `most:"1"` // if the asker may lack it
}

// card is the share of a relay's process, as its key has vouched for it.
type card struct {
	Share                  keyring.Share
	Certificate, Signature []byte
}

func cardText(s keyring.Share) []byte { return append([]byte("braid relay\x00"), s[:]...) }

func questionText(to mesh.Site, body []byte) []byte {
	return slices.Concat([]byte("braid question\x00"), []byte{byte(to)}, body)
}

// Client is one process of a host, as it asks relays and takes their answers. It is not safe for concurrent use.
type Client struct {
	examiner
	private     keyring.Private
	incarnation uint64
	signer      [digestSize]byte // as of its last question
	relays      [mesh.MaxSites]map[uint8]acquaintance
}

// acquaintance is what a Client has from a relay's card. The zero value is for one that is yet to be met.
type acquaintance struct {
	holder keyring.Signer
	key    []byte
}

func (a acquaintance) tagged(text, tag []byte) bool {
	return a.key != nil && hmac.Equal(tag, keyring.Tag(a.key, text)[:tagSize]) && !a.holder.Revoked()
}

// NewClient returns one that has met no relay.
func NewClient(n keyring.Notary, incarnation uint64) *Client {
	return &Client{examiner: examiner{notary: n}, private: keyring.DrawPrivate(n), incarnation: incarnation}
}

// Expect has questions to a site carry the host's certificate until each of these relays has answered.
func (c *Client) Expect(site mesh.Site, ids ...uint8) {
	if c.relays[site] == nil {
		c.relays[site] = map[uint8]acquaintance{}
	}
	for _, id := range ids {
		if _, listed := c.relays[site][id]; !listed {
			c.relays[site][id] = acquaintance{}
		}
	}
}

// Frame signs and encodes a question, for the site at which the route ends. It returns nil if that is too large.
func (c *Client) Frame(q Question, h wire.Header) *wire.Frame {
	to, self := h.Route[len(h.Route)-1], asking{Incarnation: c.incarnation, Share: c.private.Share()}
	certificate, sign := c.notary.Certificate()
	copy(self.Signer[:], digestOf(certificate))
	if self.Signer != c.signer {
		c.signer, c.relays = self.Signer, [mesh.MaxSites]map[uint8]acquaintance{}
	}
	known := len(c.relays[to]) > 0
	for id, its := range c.relays[to] {
		known = known && (its.key != nil || !q.IsFor(id))
		if its.key != nil {
			self.Met.Add(uint16(id))
		}
	}
	q.warrant(certificate, sign)
	if known && q.Verb <= Claim { // these are repeated so often that certificates would fill a slow link
		q.Certificate = nil
	}
	body := wire.Append(wire.Block(q), self)
	h.Kind = wire.KindQuestion
	return wire.With(h, append(body, sign(questionText(to, body))...))
}

// Open decodes an answer. The error is keyring.ErrForged if it is whole, but its
// voter is not known to have given it to this process. With ErrUnwarranted it returns the voter alone.
func (c *Client) Open(f *wire.Frame) (Answer, error) {
	a, r := wire.UnsealFirst[Answer](f)
	r.Require(a.Voter.Life != 0 && a.Voter.Site == f.Source().Site && a.Voter.Site < mesh.MaxSites)
	from := wire.Read[answering](&r)
	text, tag := f.Body()[:len(f.Body())-r.Len()], r.Rest()
	if err := r.Err(); err != nil {
		return Answer{}, err
	}
	if from.Incarnation != c.incarnation || !c.tagged(a.Voter.Address(), from.Card, text, tag) {
		return Answer{}, keyring.ErrForged
	}
	if !c.believesAll(&a) {
		return Answer{Voter: a.Voter}, ErrUnwarranted
	}
	return a, nil
}

// tagged takes in a relay's card if the tag needs it. If it has none that fits, the next question asks for one.
func (c *Client) tagged(by Address, cards []card, text, tag []byte) bool {
	if c.relays[by.Site][by.Relay].tagged(text, tag) {
		return true
	}
	delete(c.relays[by.Site], by.Relay)
	c.Expect(by.Site, by.Relay)
	for _, its := range cards {
		c.meet(by, its)
	}
	return c.relays[by.Site][by.Relay].tagged(text, tag)
}

func (c *Client) meet(relay Address, its card) {
	holder, err := c.notary.CheckRelay(relay.Site, relay.Relay, its.Certificate)
	if err != nil || !holder.Signed(cardText(its.Share), its.Signature) || holder.Revoked() {
		return
	}
	key, err := c.private.AnswerKey(its.Share, relay.Site, relay.Relay, c.incarnation)
	if err != nil {
		return
	}
	c.relays[relay.Site][relay.Relay] = acquaintance{holder, key}
}

func (c *Client) believesAll(a *Answer) bool {
	for i := range a.Records {
		if !c.believes(&a.Records[i], warrantsAt(a.Warrants, i), a.Certificates) {
			return false
		}
	}
	return c.believesStanding(a.Run, a.Standing, a.Warrant, a.Certificates)
}

// Asked is a question that has yet to be checked.
type Asked struct {
	Question
	from            asking
	text, signature []byte
	back            wire.Header
}

// ReadQuestion decodes one that has reached its site. The result does not refer to the frame.
func ReadQuestion(f *wire.Frame) (Asked, error) {
	q, r := wire.UnsealFirst[Question](f)
	asked := Asked{Question: q, back: f.Back()}
	asked.back.Kind = wire.KindAnswer
	asked.from = wire.Read[asking](&r)
	if r.Err() == nil {
		asked.text = questionText(f.Dest().Site, f.Body()[:len(f.Body())-r.Len()])
		asked.signature = slices.Clone(r.Rest())
	}
	return asked, r.Err()
}

// Admit checks a question before Ask, gives it its certificate if that was left out, and returns what encodes its answers. That gives nil for one that is too large.
func (d *Desk) Admit(q *Asked) (encode func(Answer) *wire.Frame, err error) {
	if len(q.Certificate) == 0 {
		q.Certificate = d.certificates[q.from.Signer]
	}
	if len(q.Certificate) == 0 {
		return nil, ErrStranger
	}
	if holder := d.examiner.holder(q.Certificate); holder == nil || holder.Revoked() || !holder.Signed(q.text, q.signature) {
		return nil, keyring.ErrForged
	}
	d.certificates.put(q.from.Signer, q.Certificate)
	process := caller{q.from.Incarnation, q.from.Share}
	key, met := d.keys[process]
	if !met {
		key, err = d.private.AnswerKey(q.from.Share, d.self.Site, d.self.Relay, q.from.Incarnation)
		if err != nil {
			return nil, err
		}
		d.keys.put(process, key)
	}
	self, back := answering{Incarnation: q.from.Incarnation}, q.back
	if !met || !q.from.Met.Has(uint16(d.self.Relay)) {
		certificate, sign := d.examiner.notary.Certificate()
		self.Card = []card{{d.private.Share(), certificate, sign(cardText(d.private.Share()))}}
	}
	return func(a Answer) *wire.Frame {
		body := wire.Append(wire.Block(a), self)
		f := wire.With(back, append(body, keyring.Tag(key, body)[:tagSize]...))
		if f == nil { // the card goes alone, and the host asks again
			f = self.untagged(back, a.Voter)
		}
		return f
	}, nil
}

// Plea returns the answer to a question that Admit has refused with ErrStranger. The host's next one then has its certificate.
func (d *Desk) Plea(q *Asked) *wire.Frame {
	return answering{Incarnation: q.from.Incarnation}.untagged(q.back, d.self)
}

// untagged returns an answer that counts for nothing.
func (a answering) untagged(back wire.Header, by Voter) *wire.Frame {
	return wire.With(back, wire.Append(wire.Block(Answer{Ticket: Ticket{Verb: Check}, Voter: by}), a))
}

// caller is a process that has asked a Desk.
type caller struct {
	incarnation uint64
	share       keyring.Share
}

func (p Pull) text() []byte {
	p.Signature = nil
	sum := sha256.Sum256(wire.Append(nil, p))
	return append([]byte("braid page\x00"), sum[:]...)
}

// Sign makes a page its sender's.
func (p *Pull) Sign(n keyring.Notary) {
	certificate, sign := n.Certificate()
	p.Certificate = certificate
	p.Signature = sign(p.text())
}

// genuine reports whether a page is signed by the relay that it is from.
func (p *Pull) genuine(n keyring.Notary) bool {
	holder, err := n.CheckRelay(p.From.Site, p.From.Relay, p.Certificate)
	return err == nil && !holder.Revoked() && holder.Signed(p.text(), p.Signature)
}
