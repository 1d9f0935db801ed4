package client

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"time"

	"github.com/braid-net/braid"
	"github.com/braid-net/braid/internal/lab/chaos/record"
	"github.com/braid-net/braid/internal/lab/chaos/sample"
)

// A connection opens with its name in 8 bytes, then carries the bytes that the
// name stands for. When they have ended, the other end answers with its own.
const (
	streamPort = 9000
	unreadPort = 9001 // accepts, and never reads

	maxStreamBytes   = 1 << 20
	maxWriteBytes    = 200_000
	abortStreamOneIn = 20
	maxStreamGap     = 400 * time.Millisecond
)

func (c *client) startStreams(ctx context.Context) error {
	listener, err := c.endpoint.Listen(streamPort)
	if err != nil {
		return err
	}
	go c.accept(listener, c.answer)
	listener, err = c.endpoint.Listen(unreadPort)
	if err != nil {
		return err
	}
	go c.accept(listener, func(*braid.Conn) { <-ctx.Done() })

	peers := c.setup.Peers(c.self)
	for _, peer := range peers {
		go func() {
			for ctx.Err() == nil {
				c.ask(ctx, peer)
				time.Sleep(rand.N(maxStreamGap * time.Duration(c.setup.Thinning())))
			}
		}()
	}
	if c.self == c.setup.Hosts()[0] {
		go c.flood(ctx, peers[len(peers)-1])
	}
	return nil
}

func (c *client) accept(listener *braid.Listener, serve func(*braid.Conn)) {
	for {
		conn, err := listener.Accept()
		if err != nil {
			c.add(record.Event{Kind: record.Failed, Error: "accept: " + err.Error()})
			return
		}
		go func() {
			defer conn.Close()
			serve(conn.(*braid.Conn))
		}()
	}
}

func (c *client) dial(ctx context.Context, peer record.Host, port int) (*braid.Conn, error) {
	return c.endpoint.Dial(ctx, fmt.Sprintf("%s/%d:%d", peer.Site, peer.N, port))
}

// open draws a stream's size and fate, and records them.
func (c *client) open(name uint64, peer record.Host) record.Event {
	thinning := float64(c.setup.Thinning())
	e := record.Event{
		Kind: record.Opened, Stream: name, Peer: peer,
		Bytes: int64(math.Pow(maxStreamBytes/thinning/thinning, rand.Float64())) - 1, Abort: rand.N(abortStreamOneIn) == 0,
	}
	c.add(e)
	return e
}

func (c *client) ask(ctx context.Context, peer record.Host) {
	opened := c.open(rand.Uint64()&^record.Reply, peer)
	conn, err := c.dial(ctx, peer, streamPort)
	if err == nil {
		defer conn.Close()
		_, err = conn.Write(binary.BigEndian.AppendUint64(nil, opened.Stream))
	}
	if err != nil {
		c.add(record.Event{Kind: record.Wrote, Stream: opened.Stream, Error: err.Error()})
	} else if c.send(conn, opened) {
		c.receive(conn, opened.Stream|record.Reply)
	}
}

func (c *client) answer(conn *braid.Conn) {
	var name uint64
	if err := binary.Read(conn, binary.BigEndian, &name); err != nil {
		// Every dialler sends a name or aborts, so a clean end is a lie.
		if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			c.add(record.Event{Kind: record.Read})
		}
		return
	}
	if c.receive(conn, name) {
		from := conn.RemoteAddr().(braid.Addr)
		c.send(conn, c.open(name|record.Reply, record.Host{Site: from.Site, N: from.Host}))
	}
}

// send writes a stream and ends it, and reports whether it did so cleanly.
func (c *client) send(conn *braid.Conn, opened record.Event) bool {
	buffer := make([]byte, 1+rand.N(min(opened.Bytes+1, maxWriteBytes)))
	n, err := io.CopyBuffer(conn, io.LimitReader(sample.Bytes(opened.Stream), opened.Bytes), buffer)
	if opened.Abort {
		conn.Abort()
	} else if err == nil {
		err = conn.CloseWrite()
	}
	c.add(record.Event{Kind: record.Wrote, Stream: opened.Stream, Bytes: n, Error: text(err)})
	return err == nil && !opened.Abort
}

// receive reads a stream to its end, and reports whether that was clean.
func (c *client) receive(conn *braid.Conn, name uint64) bool {
	hash := sha256.New()
	n, err := io.CopyBuffer(hash, conn, make([]byte, 1000+rand.N(50_000)))
	c.add(record.Event{Kind: record.Read, Stream: name, Bytes: n, Digest: record.DigestOf(hash.Sum(nil)), Error: text(err)})
	return err == nil
}

// flood writes for ever to a reader that never reads, and again if it restarts.
func (c *client) flood(ctx context.Context, peer record.Host) {
	for buffer := make([]byte, 1<<20); ctx.Err() == nil; time.Sleep(maxStreamGap) {
		name := rand.Uint64() &^ record.Reply
		c.add(record.Event{Kind: record.Opened, Stream: name, Peer: peer, Unread: true})
		conn, err := c.dial(ctx, peer, unreadPort)
		for total := int64(0); err == nil; {
			var n int
			n, err = conn.Write(buffer)
			total += int64(n)
			c.add(record.Event{Kind: record.Wrote, Stream: name, Bytes: total, Error: text(err)})
		}
		if conn != nil {
			conn.Close()
		}
	}
}
