// Package forward carries TCP connections over Braid's streams, so that any
// program can use them.
//
// The near host accepts a connection and opens a stream to the far host, naming
// a destination. The far host dials it if its own configuration allows that.
// Each direction then ends cleanly only if all its bytes arrived: any failure,
// even this process's death, resets the TCP connection.
package forward

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/braid-net/braid"
	"github.com/braid-net/braid/internal/proto/drive"
	"github.com/braid-net/braid/internal/sys/config"
	"github.com/braid-net/braid/internal/sys/limit"
	"github.com/braid-net/braid/internal/sys/rawio"
)

// Port is the stream port on which a host takes forwarded connections.
const Port = 1

const (
	// dialTimeout bounds the far host's connecting to the destination. Before that, only the program sets a limit.
	dialTimeout = time.Minute
	// maxConnections bounds each listener's; more wait in its backlog.
	maxConnections = 4096
	// lastCall is how long a tunnel goes on accepting once the forwarder finishes.
	lastCall = 100 * time.Millisecond
	// redialEvery is how often a far host is tried while its forwarder is stopping or starting.
	redialEvery = 200 * time.Millisecond
)

var (
	errProgramGone = errors.New("the program's connection is gone")
	errHostEnded   = errors.New("its process has ended")
)

// A Forwarder serves one host's tunnels and allowed destinations.
type Forwarder struct {
	endpoint  *braid.Endpoint
	allowed   []config.Destination
	tunnels   []net.Addr
	log       *slog.Logger
	inquiries *inquiries

	ctx       context.Context
	stop      context.CancelFunc
	finishing context.Context // ends with Finish, or with ctx
	finish    context.CancelFunc
	running   sync.WaitGroup
	rescued   atomic.Int64 // see socket.rescue
	replaced  atomic.Bool

	awaited atomic.Pointer[[]braid.Addr] // as in braid.Stats, while finishing
	lost    atomic.Pointer[error]        // why some program's data was first dropped
}

// Start opens every listener that cfg asks for, and serves them until Close.
func Start(endpoint *braid.Endpoint, cfg config.Forward, log *slog.Logger) (*Forwarder, error) {
	inquiries, err := answerInquiries(endpoint)
	if err != nil {
		return nil, fmt.Errorf("listen for other forwarders: %w", err)
	}
	f := &Forwarder{endpoint: endpoint, allowed: cfg.Allow, log: log, inquiries: inquiries}
	f.ctx, f.stop = context.WithCancel(context.Background())
	f.finishing, f.finish = context.WithCancel(f.ctx)
	// Listen even if nothing is allowed, so that a caller is told why not.
	streams, err := endpoint.Listen(Port)
	if err != nil {
		f.Close()
		return nil, fmt.Errorf("listen for forwarded streams: %w", err)
	}
	near, far := shareFiles(cfg, limit.Files())
	f.serve(streams, far, func(conn net.Conn) error { return f.deliver(conn.(*braid.Conn)) })
	for _, tunnel := range cfg.Tunnels {
		ln, err := listen(f.ctx, tunnel.Listen)
		if err != nil {
			f.Close()
			return nil, fmt.Errorf("open the tunnel to %s: %w", tunnel.To, err)
		}
		f.tunnels = append(f.tunnels, ln.Addr())
		log.Info("tunnel open", "listen", ln.Addr(), "via", tunnel.Via, "to", tunnel.To)
		f.serve(ln, near, func(conn net.Conn) error { return f.carry(f.adopt(conn.(*net.TCPConn)), tunnel) })
	}
	return f, nil
}

// Tunnels returns the address that each tunnel listens on.
func (f *Forwarder) Tunnels() []net.Addr { return f.tunnels }

// Done is closed once the forwarder has begun to finish, as it does by itself if another process takes its host's place.
func (f *Forwarder) Done() <-chan struct{} { return f.finishing.Done() }

// Close resets the connections being carried, and waits for them to end.
func (f *Forwarder) Close() {
	f.stop()
	f.running.Wait()
	f.inquiries.stop()
}

// Finish is Close for a process that is about to end. It first gives the endpoint all that programs have written and ended, to
// deliver as it shuts down. Connections whose programs have not ended are reset. If ctx ends first, so are all, with an error.
// It is an error too if what a program has written cannot be given, as when the far host's process has ended.
func (f *Forwarder) Finish(ctx context.Context) error {
	f.finish()
	reminder := time.AfterFunc(2*lookEvery+stallLimit, func() {
		f.log.Warn("waiting for other hosts before closing", "owed", "the data of forwarded connections")
	})
	defer reminder.Stop()
	defer drive.Go(ctx, func(ctx context.Context) {
		for drive.Sleep(ctx, lookEvery) == nil {
			f.awaited.Store(new(f.endpoint.Stats().Awaited))
		}
	})()
	spare := context.AfterFunc(ctx, f.stop)
	f.running.Wait()
	f.inquiries.stop()
	if !spare() {
		return errors.New("gave up on the data of forwarded connections")
	}
	if f.replaced.Load() {
		return braid.ErrReplaced
	}
	if lost := f.lost.Load(); lost != nil {
		return fmt.Errorf("gave up on the data of a forwarded connection: %w", *lost)
	}
	return nil
}

// serve accepts until Finish, and then those that were waiting: a program may have connected, written and gone.
func (f *Forwarder) serve(ln net.Listener, descriptors files, handle func(net.Conn) error) {
	tunnel, _ := ln.(*net.TCPListener)
	f.running.Go(func() {
		<-f.finishing.Done()
		if tunnel == nil {
			ln.Close()
		} else {
			tunnel.SetDeadline(time.Now().Add(lastCall))
		}
	})
	slots := make(chan struct{}, maxConnections)
	f.running.Go(func() {
		defer ln.Close()
		for left := math.MaxInt; left > 0 && f.ctx.Err() == nil; {
			conn, err := limit.Accept(f.ctx, ln.Accept)
			switch {
			case errors.Is(err, braid.ErrReplaced): // the tunnels would take data that can go nowhere
				f.replaced.Store(true)
				f.finish()
				return
			case errors.Is(err, os.ErrDeadlineExceeded):
				left = int(rawio.TCPInfo(tunnel).Unacked) // of a listener, its backlog
				tunnel.SetDeadline(time.Time{})
				continue
			case err != nil:
				return // the listener or the forwarder has been closed
			}
			left--
			slots <- struct{}{}
			descriptors.take()
			f.running.Go(func() {
				defer func() { <-slots }()
				defer descriptors.release()
				if err := handle(conn); err != nil && f.ctx.Err() == nil {
					f.log.Warn("forwarded connection reset", "from", conn.RemoteAddr(), "err", err)
				}
			})
		}
	})
}

func (f *Forwarder) adopt(tcp *net.TCPConn) *socket {
	s := &socket{TCPConn: tcp, allRescued: &f.rescued}
	if program, ok := tcp.RemoteAddr().(*net.TCPAddr); ok && !program.IP.IsLoopback() {
		_, known := orphaned(tcp)
		s.elsewhere = !known
	}
	return s
}

// carry is the near end of a forwarded connection.
func (f *Forwarder) carry(program *socket, tunnel config.Tunnel) error {
	program.calls = true
	defer program.release()
	defer f.inquiries.enrol(program)()
	stream, err := f.reach(program, tunnel)
	if err == nil {
		return f.join(program, stream)
	}
	program.rescue()    // its end may be behind a full buffer
	if program.owed() { // one that has not ended learns of this by the reset
		f.lose(err)
	} else if program.stranded {
		f.lose(errStranded)
	} else if !program.hasEnded() && program.cutMayLose(f.finishing, errors.Is(err, errProgramGone)) {
		f.lose(errUnsure)
	}
	return err
}

func (f *Forwarder) lose(why error) { f.lost.CompareAndSwap(nil, &why) }

// reach returns a stream whose far end has connected to the destination, unless the program no longer needs one.
func (f *Forwarder) reach(program *socket, tunnel config.Tunnel) (*braid.Conn, error) {
	via, err := braid.ParseAddr(fmt.Sprintf("%s:%d", tunnel.Via, Port))
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancelCause(f.ctx)
	defer cancel(nil)
	stopLooking := drive.Go(ctx, func(ctx context.Context) {
		if reason := f.watch(ctx, program, via); reason != nil {
			cancel(reason)
		}
	})
	defer stopLooking()
	stream, err := f.call(ctx, program, via, tunnel.To)
	if isUnanswered(err) {
		f.log.Warn("waiting for the far host's forwarder", "via", tunnel.Via, "err", err)
	}
	// None of the program's data has been sent yet. Two forwarders that are both finishing must not wait for each other.
	for isUnanswered(err) && f.finishing.Err() == nil && drive.Sleep(ctx, redialEvery) == nil {
		stream, err = f.call(ctx, program, via, tunnel.To)
	}
	stopLooking()
	if err == nil && ctx.Err() != nil {
		stream.Abort()
	}
	if err := cmp.Or(context.Cause(ctx), err); err != nil {
		return nil, fmt.Errorf("reach %s through %s: %w", tunnel.To, tunnel.Via, err)
	}
	return stream, nil
}

// call asks the far forwarder, once, to connect to a destination.
func (f *Forwarder) call(ctx context.Context, program *socket, via braid.Addr, to string) (*braid.Conn, error) {
	stream, err := f.endpoint.Dial(ctx, via.String())
	if err != nil {
		return nil, err
	}
	defer context.AfterFunc(ctx, stream.Abort)()
	stream.SetName(to)
	program.other, err = ask(stream, message{to, program.own})
	if err != nil {
		stream.Abort()
		return nil, err
	}
	return stream, nil
}

// isUnanswered reports whether a call found no forwarder, or one that stopped or died before it had answered.
func isUnanswered(err error) bool {
	return errors.Is(err, braid.ErrRefused) || errors.Is(err, braid.ErrReset)
}

// watch returns a reason to stop waiting for the far end, or nil when ctx ends.
func (f *Forwarder) watch(ctx context.Context, program *socket, via braid.Addr) error {
	for drive.Sleep(ctx, lookEvery) == nil {
		program.hasEnded()
		if program.over() && !program.owed() { // keep-alives find one that has closed its end
			return errProgramGone
		}
		if f.finishing.Err() == nil {
			program.rescue()
			continue
		}
		if err := program.readAhead(); err != io.EOF {
			return err
		}
		if awaited := f.awaited.Load(); awaited != nil && slices.Contains(*awaited, braid.Addr{Site: via.Site, Host: via.Host}) {
			return errHostEnded
		}
	}
	return nil
}

// deliver is the far end.
func (f *Forwarder) deliver(stream *braid.Conn) error {
	abort := context.AfterFunc(f.finishing, stream.Abort)
	defer abort()
	request, err := readMessage(stream)
	if err != nil {
		stream.Abort()
		return fmt.Errorf("read the destination: %w", err)
	}
	tcp, err := f.dial(f.finishing, stream.RemoteAddr(), request.text)
	if err != nil && f.finishing.Err() != nil {
		stream.Abort() // a refusal would be final, and the next forwarder can connect
		return err
	}
	if err != nil {
		writeMessage(stream, message{text: err.Error()}) // the refusal stands whether or not it is heard
		stream.Close()
		return err
	}
	stream.SetName(request.text)
	program := f.adopt(tcp)
	defer program.release()
	defer f.inquiries.enrol(program)()
	program.other = request.contact
	if err := writeMessage(stream, message{contact: program.own}); err != nil {
		stream.Abort()
		return err
	}
	abort()
	return f.join(program, stream)
}

func (f *Forwarder) dial(ctx context.Context, caller net.Addr, to string) (*net.TCPConn, error) {
	from, err := braid.ParseAddr(caller.String())
	if err != nil {
		return nil, err
	}
	if !allows(f.allowed, from.Site, to) {
		return nil, fmt.Errorf("the far host's forward.allow does not let %s reach %q", from.Site, to)
	}
	conn, err := (&net.Dialer{Timeout: dialTimeout, Control: resetOnClose}).DialContext(ctx, "tcp", to)
	if err != nil {
		limit.Note(limit.Behind(err))
		return nil, err
	}
	return conn.(*net.TCPConn), nil
}

// allows compares addresses as text. Nothing that a caller chose is resolved,
// so no name of theirs can be made to point at a forbidden address.
func allows(allowed []config.Destination, site, to string) bool {
	return slices.ContainsFunc(allowed, func(d config.Destination) bool {
		return d.To == to && d.Admits(site)
	})
}
