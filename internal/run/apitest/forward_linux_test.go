package apitest

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/braid-net/braid"
	"github.com/braid-net/braid/internal/run/forward"
	"github.com/braid-net/braid/internal/sys/config"
)

// These tests play every short script of moves by a client and a server, both
// on a direct TCP connection and through braid forward.

const (
	// hang is far longer than anything takes, however busy the machine.
	hang = time.Minute
	// Scripts mostly wait, so this many run at once.
	players = 64
)

type action string

const (
	write     action = "writes"
	read      action = "reads" // what has arrived. Closing with anything unread sends a reset
	halfClose action = "half-closes"
	closeBoth action = "closes"
	reset     action = "resets"
	flood     action = "floods" // writes until every buffer on the way is full
	pause     action = "pauses" // for longer than the data of a broken connection may wait
)

const client, server = 0, 1

var endNames = [...]string{client: "client", server: "server"}

type move struct {
	end int
	do  action
}

func (m move) String() string { return fmt.Sprintf("%s %s;", endNames[m.end], m.do) }

// scripts returns every way to add up to the given number of moves to start.
func scripts(start []move, moves int) [][]move {
	all := [][]move{start}
	if moves == 0 {
		return all
	}
	for end := range endNames {
		for _, do := range []action{write, read, halfClose, closeBoth, reset} {
			if next := (move{end, do}); makesSense(start, next) {
				all = append(all, scripts(append(slices.Clone(start), next), moves-1)...)
			}
		}
	}
	return all
}

func makesSense(script []move, next move) bool {
	has := func(end int, do action) bool { return slices.Contains(script, move{end, do}) }
	if has(next.end, closeBoth) || has(next.end, reset) {
		return false
	}
	switch next.do {
	case write, halfClose:
		return !has(next.end, halfClose)
	case read:
		return has(1-next.end, write)
	}
	return true
}

// text is what every program writes, from its start. No flood gets to its end.
var text = sync.OnceValue(func() []byte { return noise(64 << 20) })

// program is one end of a connection.
type program struct {
	*net.TCPConn
	written  int
	got      []byte
	ended    bool // it has closed or half-closed, before any reset of its own
	closed   bool
	sawReset bool // in a write. The kernel says so once, and after that a read gives EOF
}

type connection [2]*program

func (p *program) write(size int, patience time.Duration) (int, error) {
	p.SetWriteDeadline(time.Now().Add(patience))
	n, err := p.Write(text()[p.written:][:size])
	p.written += n
	p.sawReset = p.sawReset || errors.Is(err, syscall.ECONNRESET)
	return n, err
}

// play makes a move, and returns its errno, or 0.
func (p *program) play(do action) syscall.Errno {
	const moment = 100 * time.Millisecond
	var err error
	switch do {
	case write:
		_, err = p.write(100, moment)
		for errors.Is(err, os.ErrDeadlineExceeded) && p.view().sent { // not blocked, only slow to be scheduled
			_, err = p.write(100, moment)
		}
	case flood:
		for n := 1; n > 0; {
			n, _ = p.write(256<<10, moment)
		}
	case pause:
		time.Sleep(5 * time.Second)
	case read:
		arrived := make([]byte, p.view().Unread)
		_, err = io.ReadFull(p, arrived)
		p.got = append(p.got, arrived...)
	case halfClose:
		p.ended, err = true, p.CloseWrite()
	case closeBoth:
		p.ended, p.closed, err = true, true, p.Close()
	case reset:
		p.SetLinger(0)
		p.closed, err = true, p.Close()
	}
	return errno(err)
}

func errno(err error) (number syscall.Errno) {
	errors.As(err, &number)
	return number
}

// readRest reads to the end, and returns nil if that was clean.
func (p *program) readRest() error {
	p.SetReadDeadline(time.Now().Add(hang))
	rest, err := io.ReadAll(p)
	p.got = append(p.got, rest...)
	return err
}

// sight is all that a program can learn from its kernel without changing anything.
type sight struct {
	Unread                   int
	PeerEnded, Over, Failure bool
}

type view struct {
	sight
	sent bool // nothing that it wrote is on its way
}

func (p *program) view() view {
	v := view{sent: true}
	if p.closed {
		return v
	}
	must(p.SyscallConn()).Control(func(fd uintptr) {
		poll := []unix.PollFd{{Fd: int32(fd), Events: unix.POLLRDHUP}}
		for _, err := unix.Poll(poll, 0); err != nil; { // a signal interrupted it
			_, err = unix.Poll(poll, 0)
		}
		is := func(event int16) bool { return poll[0].Revents&event != 0 }
		v.sight = sight{must(unix.IoctlGetInt(int(fd), unix.SIOCINQ)), is(unix.POLLRDHUP), is(unix.POLLHUP), is(unix.POLLERR)}
		v.sent = v.Over || must(unix.IoctlGetInt(int(fd), unix.SIOCOUTQ)) == 0
	})
	return v
}

func (c connection) sights() [2]sight {
	return [2]sight{c[client].view().sight, c[server].view().sight}
}

func (c connection) close() {
	c[client].play(reset)
	c[server].play(reset)
}

// within reports whether a condition comes to hold before it counts as a hang.
func within(done func() bool) bool {
	end := time.Now().Add(hang)
	eventually(func() bool { return done() || time.Now().After(end) })
	return time.Now().Before(end)
}

// tunnel is a server's listener, and a tunnel to it from another site.
type tunnel struct {
	connecting sync.Mutex // so that what is accepted is what was just dialled
	listener   net.Listener
	entrance   net.Addr
}

func openTunnel(t *testing.T) *tunnel {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	to := listener.Addr().String()
	near, far := open(0, forwardingHost), open(1, forwardingHost)
	exit := must(forward.Start(far, config.Forward{Allow: []config.Destination{{To: to}}}, quiet))
	tunnels := []config.Tunnel{{Listen: "127.0.0.1:0", Via: fmt.Sprintf("%s/%d", siteNames[1], forwardingHost), To: to}}
	entrance := must(forward.Start(near, config.Forward{Tunnels: tunnels}, quiet))
	t.Cleanup(func() {
		if !within(func() bool { return near.Stats().Streams+far.Stats().Streams == 0 }) {
			t.Error("streams are left, though every program has closed")
		}
		entrance.Close()
		exit.Close()
		near.Close()
		far.Close()
		listener.Close()
	})
	return &tunnel{listener: listener, entrance: entrance.Tunnels()[0]}
}

func (u *tunnel) connect(via net.Addr) connection {
	u.connecting.Lock()
	defer u.connecting.Unlock()
	dialled := must(net.Dial("tcp", via.String()))
	accepted := must(u.listener.Accept())
	return connection{client: {TCPConn: dialled.(*net.TCPConn)}, server: {TCPConn: accepted.(*net.TCPConn)}}
}

// playAll judges every script, and stops early once one has failed.
func (u *tunnel) playAll(t *testing.T, all [][]move, judge func(script []move, direct, forwarded connection) error) {
	each(players, func(player int) {
		for i := player; i < len(all) && !t.Failed(); i += players {
			direct, forwarded := u.connect(u.listener.Addr()), u.connect(u.entrance)
			if err := judge(all[i], direct, forwarded); err != nil {
				t.Errorf("%v: %v", all[i], err)
			}
			direct.close()
			forwarded.close()
		}
	})
	t.Logf("%d scripts", len(all))
}

func TestForwardingLooksLikeDirectTCP(t *testing.T) {
	u, moves, movesAfterFlood := openTunnel(t), 5, 2
	if testing.Short() {
		moves, movesAfterFlood = 3, 1
	}
	t.Run("each move arrives before the next", func(t *testing.T) { u.playAll(t, scripts(nil, moves), compareInStep) })
	t.Run("moves race", func(t *testing.T) { u.playAll(t, scripts(nil, moves), judgeBothInHaste) })
	t.Run("moves race behind full buffers", func(t *testing.T) {
		up, down := move{client, flood}, move{server, flood}
		all := [][]move{
			{up, {client, closeBoth}, {server, pause}},
			{{client, halfClose}, down, {server, closeBoth}, {client, pause}},
		}
		for _, start := range [][]move{{up}, {down}, {up, down}} {
			all = append(all, scripts(start, movesAfterFlood)...)
		}
		u.playAll(t, all, judgeBothInHaste)
	})
	t.Run("a server answers an upload and closes", func(t *testing.T) {
		u.playAll(t, slices.Repeat([][]move{{{client, flood}, {server, write}, {server, closeBoth}}}, players/2), wantAnswer)
	})
	// The forwarder is blocked in a read and a write, and the kernel tells only one of them of the reset.
	t.Run("an upload is cut with its answer unread", func(t *testing.T) {
		u.playAll(t, slices.Repeat([][]move{{{server, flood}, {client, write}, {client, reset}}}, 2*players), judgeBothInHaste)
	})
}

// compareInStep demands that after each move both programs come to see exactly
// what they see on the direct connection, and that every call has the same result.
func compareInStep(script []move, direct, forwarded connection) error {
	for _, m := range script {
		resets := m.do == reset || (m.do == closeBoth && direct[m.end].view().Unread > 0)
		if want, got := direct[m.end].play(m.do), forwarded[m.end].play(m.do); got != want {
			return fmt.Errorf("%v it gives errno %d, and directly %d", m, got, want)
		}
		mover, other := direct[m.end], direct[1-m.end]
		arrived := func() bool {
			seen := other.view()
			return mover.view().sent && (other.closed || ((seen.Over || !resets) && (seen.PeerEnded || !mover.ended)))
		}
		if !within(func() bool { return arrived() && forwarded.sights() == direct.sights() }) {
			return fmt.Errorf("after %v they see %+v, and directly %+v", m, forwarded.sights(), direct.sights())
		}
	}
	for end, p := range forwarded {
		if p.closed || !p.view().PeerEnded {
			continue
		}
		if want, got := direct[end].readRest(), p.readRest(); errno(got) != errno(want) || !bytes.Equal(p.got, direct[end].got) {
			return fmt.Errorf("the %s reads %d bytes and %v, and directly %d and %v", endNames[end], len(p.got), got, len(direct[end].got), want)
		}
	}
	return nil
}

// wantAnswer demands that the client can read all that the server wrote, however the connection ends.
func wantAnswer(script []move, direct, forwarded connection) error {
	for name, c := range map[string]connection{"directly": direct, "forwarded": forwarded} {
		for _, m := range script {
			c[m.end].play(m.do)
		}
		if err := c[client].readRest(); len(c[client].got) != c[server].written {
			return fmt.Errorf("%s, the client reads %d bytes of %d, and then %v", name, len(c[client].got), c[server].written, err)
		}
	}
	return nil
}

// judgeBothInHaste holds the direct connection to the same rules, to show that they are TCP's.
func judgeBothInHaste(script []move, direct, forwarded connection) error {
	if err := judgeInHaste(script, direct); err != nil {
		return fmt.Errorf("directly, %w", err)
	}
	return judgeInHaste(script, forwarded)
}

// judgeInHaste waits for nothing between moves, so a reset may overtake data.
// It demands what TCP promises whichever way each race goes.
func judgeInHaste(script []move, c connection) error {
	for _, m := range script {
		c[m.end].play(m.do)
	}
	// A program that is gone resets the connection if it did so outright, or if anything is sent to it.
	mayBreak := slices.ContainsFunc(script, func(m move) bool {
		return m.do == reset || (m.do == closeBoth && c[1-m.end].written > len(c[m.end].got))
	})
	for end, p := range c {
		peer := c[1-end]
		if peer.closed && !p.closed && !p.ended && mayBreak {
			if !within(func() bool { _, err := p.write(1, time.Millisecond); return errno(err) != 0 }) {
				return fmt.Errorf("the %s can write for ever to a peer that is gone", endNames[end])
			}
		}
		if !peer.closed && !peer.ended {
			peer.play(halfClose)
		}
	}
	for end, p := range c {
		if p.closed {
			continue
		}
		peer, err := c[1-end], p.readRest()
		clean, whole := err == nil && !p.sawReset, peer.ended && len(p.got) == peer.written
		switch {
		case !bytes.HasPrefix(text()[:peer.written], p.got):
			return fmt.Errorf("the %s reads bytes that were not written", endNames[end])
		case clean && !whole:
			return fmt.Errorf("the %s takes a cut transfer for a clean end, after %d bytes of %d", endNames[end], len(p.got), peer.written)
		case !clean && (!mayBreak || errors.Is(err, os.ErrDeadlineExceeded)):
			return fmt.Errorf("the %s reads %d bytes of %d, and then %v", endNames[end], len(p.got), peer.written, err)
		}
	}
	return nil
}

func TestAForwardedConnectionWaitsOutALongOutage(t *testing.T) {
	if testing.Short() {
		t.Skip("the outage takes over a minute")
	}
	t.Parallel()
	server := must(net.Listen("tcp", "127.0.0.1:0"))
	defer server.Close()
	near, to := open(0, lateHost), server.Addr().String()
	defer near.Close()
	via := braid.Addr{Site: siteNames[1], Host: lateHost}.String()
	entrance := must(forward.Start(near, config.Forward{Tunnels: []config.Tunnel{{Listen: "127.0.0.1:0", Via: via, To: to}}}, quiet))
	defer entrance.Close()
	client := must(net.Dial("tcp", entrance.Tunnels()[0].String()))
	defer client.Close()
	client.SetReadDeadline(time.Now().Add(62 * time.Second))
	_, err := client.Read(make([]byte, 1))
	if !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("while the far host was away, the program got %v", err)
	}
	far := open(1, lateHost)
	defer far.Close()
	defer must(forward.Start(far, config.Forward{Allow: []config.Destination{{To: to}}}, quiet)).Close()
	server.(*net.TCPListener).SetDeadline(time.Now().Add(hang))
	accepted, err := server.Accept()
	if err != nil {
		t.Fatal(err)
	}
	accepted.Close()
}
