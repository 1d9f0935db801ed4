package secure

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/braid-net/braid/internal/sys/pki"
)

const (
	// headStart is how long one of a name's addresses is tried alone, as in RFC 8305.
	headStart = 250 * time.Millisecond
	// sourcePatience is how long a relay tries only from its own address. It outlasts one lost SYN.
	sourcePatience = 1200 * time.Millisecond
	// habitLife is how long calls begin with a route that was not the first choice.
	habitLife = time.Minute
)

// route is one way to make a call.
type route struct {
	from netip.Addr // the zero value leaves it to the kernel
	to   string
}

// link is a route's TCP connection, or why it has none.
type link struct {
	route
	raw   net.Conn
	err   error
	began time.Time
}

// habits holds a habit by callKey.
var habits sync.Map

type callKey struct {
	from, to pki.Identity
	addr     string
}

// habit is the route to begin with, so that one which is dead does not delay every call.
type habit struct {
	first route
	since time.Time
}

func (c Call) key() callKey { return callKey{c.From.Identity, c.To, c.Addr} }

func (c Call) beginWith(r route) { habits.Store(c.key(), habit{r, time.Now()}) }

// dial shakes hands on one route at a time, since a relay takes a node's second connection in place of its first.
func (c Call) dial(ctx context.Context, segments []int) (*Conn, error) {
	routes, unresolved := c.routes(ctx)
	var failure error
	for len(routes) > 0 && (failure == nil || ctx.Err() == nil) {
		l := c.connectFirst(ctx, routes, segments[0])
		if l.err != nil {
			failure = cmp.Or(failure, l.err)
			break
		}
		if routes[0].from.IsValid() && !l.from.IsValid() {
			l = c.preferSource(ctx, l, routes[0].from, segments[0])
		}
		conn, err := c.race(ctx, l, segments)
		if err == nil || refused(err) {
			if l.route != routes[0] {
				c.beginWith(l.route)
			}
			return conn, err
		}
		if failure == nil || errors.Is(err, ErrOtherProcess) {
			failure = err
		}
		routes = slices.DeleteFunc(turnedTo(routes, l.route), func(r route) bool { return r.to == l.to })
		if i := slices.IndexFunc(routes, func(r route) bool { return r.from == l.from }); i >= 0 {
			routes = turnedTo(routes, routes[i])
			c.beginWith(routes[0]) // this call may have no time left for it
		}
	}
	switch {
	case failure == nil:
		return nil, fmt.Errorf("connect to %v: %w", c.To, unresolved)
	case unresolved != nil:
		return nil, fmt.Errorf("%w; at its last address: %w", unresolved, failure)
	}
	return nil, failure
}

// refused reports whether the relay itself has answered, so that another route would do no better.
func refused(err error) bool {
	_, version := errors.AsType[*VersionError](err)
	_, file := errors.AsType[*FileError](err)
	return version || file || errors.Is(err, ErrTaken) || errors.Is(err, errRefused)
}

// routes lists the ways to make the call, best first. With an error, they lead to where its name did before, if anywhere.
//
// A relay calls from its own address, which is what firewalls admit. The kernel's choice comes after that, for one whose own does not lead out.
func (c Call) routes(ctx context.Context) ([]route, error) {
	host, port, _ := net.SplitHostPort(c.Addr)
	if c.Dialer != nil || host == "" {
		return []route{{to: c.Addr}}, nil
	}
	sources := c.sources(ctx)
	targets, err := resolve(ctx, host, true)
	var own, others []route
	for _, target := range targets {
		to := net.JoinHostPort(target.String(), port)
		for _, source := range sources {
			if source.Is4() == target.Is4() && source.IsLoopback() == target.IsLoopback() {
				own = append(own, route{source, to})
			}
		}
		others = append(others, route{to: to})
	}
	routes := append(own, others...)
	if held, ok := habits.Load(c.key()); ok && time.Since(held.(habit).since) < habitLife {
		routes = turnedTo(routes, held.(habit).first)
	}
	return routes, err
}

func turnedTo(routes []route, first route) []route {
	i := max(slices.Index(routes, first), 0)
	return slices.Concat(routes[i:], routes[:i])
}

// sources returns the address that a relay listens on. If that is every one, it is the one that the peer knows it by, which may be a NAT's.
func (c Call) sources(ctx context.Context) []netip.Addr {
	if c.From.Role != pki.Relay {
		return nil
	}
	self, _ := c.From.Cluster.Site(c.From.SiteID()).Relay(c.From.ID)
	known := self.Addr
	if c.To.Site == c.From.Site {
		known = self.LAN
	}
	for _, addr := range []string{c.From.Listen, known} {
		if host, _, _ := net.SplitHostPort(addr); host != "" && !net.ParseIP(host).IsUnspecified() {
			sources, _ := resolve(ctx, host, false)
			return sources
		}
	}
	return nil
}

// connectFirst returns the first route to connect, or else the failure that says most. Each is begun when those before it have failed, or had their head start.
func (c Call) connectFirst(ctx context.Context, routes []route, segment int) (best link) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	ended, running, waiting := make(chan link), 0, slices.Clone(routes)
	var last link
	for running > 0 || len(waiting) > 0 {
		var due <-chan time.Time
		switch {
		case len(waiting) == 0:
		case running == 0:
			due = time.After(0)
		case last.from.IsValid() && !waiting[0].from.IsValid():
			due = time.After(sourcePatience - time.Since(last.began))
		default:
			due = time.After(headStart - time.Since(last.began))
		}
		select {
		case <-due:
			next := waiting[0]
			go func() { ended <- c.connect(ctx, next, segment) }()
			last, waiting, running = link{route: next, began: time.Now()}, waiting[1:], running+1
		case l := <-ended:
			running--
			if errors.Is(l.err, syscall.ECONNREFUSED) { // it has been reached, so another source would only win by the luck of coming later
				waiting = slices.DeleteFunc(waiting, func(r route) bool { return r.to == l.to })
			}
			switch {
			case best.raw != nil && l.raw != nil:
				l.raw.Close()
			case l.raw != nil:
				best, waiting = l, nil
				cancel()
			case best.raw == nil && (best.err == nil || neverLeft(best.err)):
				best = l
			}
		}
	}
	return best
}

// preferSource tries once more from a relay's own address, now that the peer is known to answer. The other may only have been first after an outage.
func (c Call) preferSource(ctx context.Context, other link, source netip.Addr, segment int) link {
	ctx, cancel := context.WithTimeout(ctx, headStart+roundTripOf(other.raw))
	defer cancel()
	own := c.connect(ctx, route{source, other.to}, segment)
	if own.err != nil {
		other.began = other.began.Add(time.Since(own.began))
		return other
	}
	other.raw.Close()
	return own
}

// neverLeft reports whether this machine has no such address or route, as for IPv6 on many. That says nothing of the peer.
func neverLeft(err error) bool {
	return errors.Is(err, syscall.EADDRNOTAVAIL) || errors.Is(err, syscall.ENETUNREACH) || errors.Is(err, syscall.EAFNOSUPPORT)
}

func (c Call) connect(ctx context.Context, r route, segment int) link {
	ctx, cancel := context.WithTimeout(ctx, HandshakeTime)
	defer cancel()
	l := link{route: r, began: time.Now()}
	raw, err := c.dialer(r.from, segment).DialContext(ctx, "tcp", r.to)
	if failed := (*net.OpError)(nil); errors.As(err, &failed) && ctx.Err() != nil {
		failed.Err = context.Cause(ctx) // that its time ran out, and not just that it was cancelled
	}
	if err != nil {
		l.err = fmt.Errorf("connect to %v: %w", c.To, err)
	} else {
		l.raw = raw
	}
	return l
}
