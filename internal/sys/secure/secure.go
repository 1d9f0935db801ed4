// Package secure opens the mutually authenticated TLS connections that every
// exchange between nodes begins with, and refuses a node of another protocol.
//
// After the TLS handshake the client sends the lowest and highest protocols that
// it speaks, and its purpose, a byte each. The server answers with its own
// lowest and highest. Every release begins so, though this one speaks only one. Each also
// says how its cluster file numbers the sites (hello.go), and they hand each
// other any revocations (revoked.go). Frames are then sealed in records of our own (frames.go).
//
// A connection is closed as soon as its peer's certificate is revoked.
package secure

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/netip"
	"time"

	"github.com/braid-net/braid/internal/proto/wire"
	"github.com/braid-net/braid/internal/sys/config"
	"github.com/braid-net/braid/internal/sys/pki"
)

const (
	// HandshakeTime bounds a relay's part in opening a connection, which is one round trip. For the caller's, see HandshakeLimit.
	HandshakeTime     = 4 * time.Second
	mostHandshakeTime = 4 * HandshakeTime
)

// HandshakeLimit returns the time that a caller allows for opening a connection that has a given round trip. The
// handshake takes three, and another three if it has to be begun again with smaller segments.
func HandshakeLimit(roundTrip time.Duration) time.Duration {
	return min(max(HandshakeTime, HandshakeTime/2+9*roundTrip), mostHandshakeTime)
}

// Purpose says what a connection is for.
type Purpose uint8

const (
	// Attach makes a node a client of one of its own site's relays.
	Attach Purpose = iota + 1
	// Pair makes two sites' relays partners, and gives a UDP lane its keys.
	Pair
	// Carry is one of a TCP lane's connections.
	Carry
	// Watch is like Attach, but only to look. Any node may, without displacing
	// the process that runs under its name.
	Watch
	// Claim asks a relay whether a host may start. It fails with ErrTaken if that host is running already.
	Claim
	// Offer lets a far relay call one that only dials out. It becomes a Pair or a Carry when that relay says so.
	Offer
	// Compare is only a handshake, in which the two ends tell each other of revocations.
	Compare
	// Lifeline is idle, and ends cleanly only with the host's process: see package lan.
	Lifeline
)

// VersionError means that two nodes share no version of the protocol.
type VersionError struct {
	Peer        pki.Identity
	Least, Most uint8 // the peer's
}

func (e *VersionError) Error() string {
	theirs := fmt.Sprint("protocol ", e.Most)
	if e.Least != e.Most {
		theirs = fmt.Sprintf("protocols %d to %d", e.Least, e.Most)
	}
	const steps = "stop the jobs at a checkpoint, upgrade every node with the same files and keys, and launch them again"
	return fmt.Sprintf("%v speaks wire %s and this node protocol %d: %s", e.Peer, theirs, wire.Protocol, steps)
}

// Conn is an open connection. One goroutine may read it while another writes.
type Conn struct {
	Peer    pki.Identity
	Purpose Purpose
	// Narrowed is the limit on segments, if the first choice of one hung.
	Narrowed int
	// PeerAsking says that the peer has just started, and may not know of every revocation yet.
	PeerAsking bool
	// PeerProcess is as in config.Node, and PeerRevision is that of its cluster file at the handshake.
	PeerProcess  uint64
	PeerRevision uint32
	// Source is the address that the call was made from, unless the kernel chose that.
	Source netip.Addr

	tls     *tls.Conn
	sealed  *batch // nil once it has been written
	state   tls.ConnectionState
	socket  *socket
	release func() // from its guard against revocation
	one     [1]byte
	front   [recordHeader + SealedHead]byte // of the record that is being read
	in, out records
}

// Accept takes a connection from a listener, and closes it unless admit agrees.
func Accept(ctx context.Context, node *config.Node, raw net.Conn, admit func(pki.Identity, Purpose) error) (*Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, HandshakeTime)
	defer cancel()
	c := &Conn{socket: newSocket(raw), in: records{fromClient: true}}
	c.tls = tls.Server(c.socket, tune(node.Credentials.Server()))
	if err := c.handshake(ctx, node.Credentials, func() error { return c.answer(node, admit) }); err != nil {
		return nil, fmt.Errorf("connection from %v: %w", raw.RemoteAddr(), err)
	}
	return c, nil
}

// tune keeps a hello in one record, so that it fills a segment.
func tune(cfg *tls.Config) *tls.Config {
	cfg = cfg.Clone()
	cfg.DynamicRecordSizingDisabled = true
	return cfg
}

func (c *Conn) handshake(ctx context.Context, creds *pki.Credentials, exchange func() error) error {
	end := func() { c.socket.Close() }
	stop := context.AfterFunc(ctx, end)
	err := exchange()
	if !stop() {
		err = context.Cause(ctx)
	}
	if err == nil {
		c.state = c.tls.ConnectionState()
		c.release, err = creds.Guard(c.state, c.reset)
	}
	if err != nil {
		end()
	}
	return err
}

// reset ends the connection in a way that cannot pass for the end of this process, as a lifeline's clean end would.
func (c *Conn) reset() {
	if tcp, ok := c.Socket().(*net.TCPConn); ok {
		_ = tcp.SetLinger(0)
	}
	c.socket.Close()
}

func (c *Conn) agree(least, most uint8) error {
	if least > wire.Protocol || most < wire.Protocol {
		return &VersionError{c.Peer, least, most}
	}
	return nil
}

// CloseWith closes the connection when ctx ends. The caller must call the result when it is done; that closes it too.
func (c *Conn) CloseWith(ctx context.Context) (done func()) {
	stop := context.AfterFunc(ctx, func() { c.Close() })
	return func() {
		stop()
		c.Close()
	}
}

// Key derives a secret that only the two ends know (RFC 8446, section 7.5).
func (c *Conn) Key(label string, context []byte, size int) ([]byte, error) {
	return c.state.ExportKeyingMaterial(label, context, size)
}

// Socket returns the connection underneath, for its options and addresses.
func (c *Conn) Socket() net.Conn { return c.socket.Conn }

// Close closes the connection without waiting for the peer. Frames carry their
// own lengths, so a clean end means nothing that an abrupt one does not.
func (c *Conn) Close() error {
	if c.release != nil {
		c.release()
	}
	return c.socket.Close()
}
