package secure

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"strings"
	"sync"
	"syscall"
	"time"
)

// A name server may take longer than a whole call may, as when the first of two is down. So a look-up belongs to no call: it runs to
// its end, and its answer is kept. Every call asks again, but only the first waits for long. An old address does no harm, since certificates say who answers.

// freshTime is how long a look-up is waited for if there has been one before, and the least time between two.
const freshTime = 100 * time.Millisecond

// names holds a *name for each that the process has called. They come from its cluster file.
var names sync.Map

type name struct {
	mu    sync.Mutex    // a leaf
	addrs []netip.Addr  // the last that it was found to have; never modified
	err   error         // why the last look-up failed
	asked time.Time     // when the newest began
	ended chan struct{} // closed when that has; nil if none is running
}

// Resolve waits until the name in an address has been looked up once, for a caller that is about to give a call little time.
// It reports whether there is anything to dial.
func Resolve(ctx context.Context, addr string) bool {
	host, _, _ := net.SplitHostPort(addr)
	addrs, _ := resolve(ctx, host, true)
	return len(addrs) > 0
}

// resolve returns a host's addresses. With an error, they are those that it had before, if any.
func resolve(ctx context.Context, host string, awaitFirst bool) ([]netip.Addr, error) {
	if ip, err := netip.ParseAddr(host); err == nil {
		return []netip.Addr{ip.Unmap()}, nil
	}
	held, _ := names.LoadOrStore(host, new(name))
	n := held.(*name)
	n.mu.Lock()
	if n.ended == nil && time.Since(n.asked) >= freshTime {
		n.asked, n.ended = time.Now(), make(chan struct{})
		go n.lookUp(host)
	}
	ended, stale := n.ended, time.After(freshTime-time.Since(n.asked))
	if awaitFirst && n.addrs == nil && n.err == nil {
		stale = nil
	}
	n.mu.Unlock()
	if ended != nil {
		select {
		case <-ended:
		case <-stale:
		case <-ctx.Done():
		}
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.addrs == nil && n.err == nil {
		return nil, &net.DNSError{Name: host, Err: "no name server has answered yet", IsTimeout: true}
	}
	return n.addrs, n.err
}

func (n *name) lookUp(host string) {
	addrs, err := net.DefaultResolver.LookupNetIP(context.Background(), "ip", host) // resolv.conf bounds its time
	for i, addr := range addrs {
		addrs[i] = addr.Unmap()
	}
	for _, lack := range []syscall.Errno{syscall.ENFILE, syscall.EMFILE} { // no fault of the name server's, but the resolver keeps only its text
		if err != nil && strings.HasSuffix(err.Error(), lack.Error()) {
			err = fmt.Errorf("look up %s: %w", host, lack)
		}
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if err == nil {
		n.addrs = addrs
	}
	close(n.ended)
	n.err, n.ended = err, nil
}
