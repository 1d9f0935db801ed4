package secure

import (
	"errors"
	"fmt"
	"io"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
	"github.com/braid-net/braid/internal/sys/config"
	"github.com/braid-net/braid/internal/sys/pki"
)

// hello is what each end says after its protocols: a message, and then one of padding.
type hello struct {
	revision uint32
	sites    mesh.Numbering
	refusal  string // the server's, if it will not go on: the text of its error
	revoked  string // a digest of the keys that it refuses
	asking   bool   // see config.Node
	process  uint64 // likewise
}

// maxHello holds a jumbo frame, and fits one TLS record.
const maxHello = 9000

// ErrUnlisted is for an admit function to return if the peer is not in the cluster file.
var ErrUnlisted = errors.New("unlisted")

// ErrTaken is for an admit function to return if the host that makes a Claim is running already.
var ErrTaken = errors.New("taken")

var errRefused = errors.New("it refused")

// FileError means that two nodes' cluster files disagree in a way that matters.
type FileError struct {
	Peer          pki.Identity
	Ours, Theirs  uint32 // the files' revisions
	InTheirs      string // what is amiss in the peer's file, if this node's is right; "" if nothing could be
	InOurs        string // and the other way round
	Contradiction bool   // rather than a node that only one of them lists
}

func (e *FileError) Error() string {
	if e.InTheirs == "" {
		return fmt.Sprintf("in this node's cluster file (revision %d) %s, unlike in that of %v (revision %d)", e.Ours, e.InOurs, e.Peer, e.Theirs)
	}
	return fmt.Sprintf("in the cluster file of %v (revision %d) %s, unlike in this node's (revision %d)", e.Peer, e.Theirs, e.InTheirs, e.Ours)
}

func helloOf(node *config.Node) hello {
	c := node.Latest()
	return hello{revision: c.Revision, sites: c.Numbering(), revoked: node.Credentials.RevocationsDigest(), asking: node.Asking.Load(), process: node.Process}
}

// append pads the hello to a whole segment of the connection. So a handshake
// proves that large packets cross both ways, before anything depends on them.
func (h hello) append(b []byte, segment int) []byte {
	b = wire.Append(b, h)
	return wire.Append(b, make([]byte, max(min(segment, maxHello)-len(b), 0)))
}

func readHello(from io.Reader) (hello, error) {
	h, err := wire.Receive[hello](from, maxHello)
	if err == nil {
		_, err = wire.Receive[[]byte](from, maxHello) // the padding
	}
	return h, err
}

// contradiction returns a FileError if the two ends number their sites differently.
// Each would otherwise take the other's frames for some third site's.
func (h hello) contradiction(peer pki.Identity, theirs hello) error {
	inTheirs := h.sites.Conflict(&theirs.sites)
	if inTheirs == "" {
		return nil
	}
	return &FileError{Peer: peer, Ours: h.revision, Theirs: theirs.revision,
		InTheirs: inTheirs, InOurs: theirs.sites.Conflict(&h.sites), Contradiction: true}
}

// greet is the client's half of the exchange.
func (c *Conn) greet(node *config.Node) error {
	ours := helloOf(node)
	if _, err := c.tls.Write(ours.append([]byte{wire.Protocol, wire.Protocol, byte(c.Purpose)}, segmentOf(c.Socket()))); err != nil {
		return err
	}
	var versions [2]byte
	if _, err := io.ReadFull(c.tls, versions[:]); err != nil {
		return err
	}
	if err := c.agree(versions[0], versions[1]); err != nil {
		return err
	}
	theirs, err := readHello(c.tls)
	if err != nil {
		return err
	}
	if err := ours.contradiction(c.Peer, theirs); err != nil {
		return err
	}
	c.PeerAsking, c.PeerProcess, c.PeerRevision = theirs.asking, theirs.process, theirs.revision
	switch theirs.refusal {
	case "":
		if ours.revoked == theirs.revoked {
			return nil
		}
		if err := c.learnRevocations(node.Credentials); err != nil {
			return err
		}
		return c.tellRevocations(node.Credentials)
	case ErrTaken.Error():
		return ErrTaken
	case ErrUnlisted.Error():
		return &FileError{Peer: c.Peer, Ours: ours.revision, Theirs: theirs.revision, InTheirs: fmt.Sprint(node.Identity, " is not listed")}
	}
	return fmt.Errorf("%w: %s", errRefused, theirs.refusal)
}

// answer is the server's half. The client has a certificate, so it is told why it is refused.
func (c *Conn) answer(node *config.Node, admit func(pki.Identity, Purpose) error) (err error) {
	var start [3]byte
	if _, err := io.ReadFull(c.tls, start[:]); err != nil {
		return err
	}
	c.Peer, err = pki.Peer(c.tls.ConnectionState())
	if err != nil {
		return err
	}
	c.Purpose = Purpose(start[2])
	versions := []byte{wire.Protocol, wire.Protocol}
	if mismatch := c.agree(start[0], start[1]); mismatch != nil {
		_, _ = c.tls.Write(versions) // the mismatch is the better error
		return mismatch
	}
	theirs, err := readHello(c.tls)
	if err != nil {
		return err
	}
	c.PeerProcess, c.PeerRevision = theirs.process, theirs.revision
	ours := helloOf(node)
	refusal := ours.contradiction(c.Peer, theirs)
	if refusal == nil {
		refusal = admit(c.Peer, c.Purpose)
	}
	if refusal == nil { // admit may have waited for news of revocations
		refusal = node.Credentials.Check(c.tls.ConnectionState())
		ours.revoked = node.Credentials.RevocationsDigest()
	}
	if refusal != nil {
		ours.refusal = refusal.Error()
	}
	if errors.Is(refusal, ErrUnlisted) {
		refusal = &FileError{Peer: c.Peer, Ours: ours.revision, Theirs: theirs.revision, InOurs: fmt.Sprint(c.Peer, " is not listed")}
	}
	_, err = c.tls.Write(ours.append(versions, segmentOf(c.Socket())))
	if refusal != nil {
		return refusal
	}
	if err != nil || ours.revoked == theirs.revoked {
		return err
	}
	if err := c.tellRevocations(node.Credentials); err != nil {
		return err
	}
	return c.learnRevocations(node.Credentials)
}
