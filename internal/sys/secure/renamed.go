package secure

import (
	"context"
	"net"
	"net/netip"
	"slices"
)

// Left reports whether addr has a name that is now known to stand only for other addresses than ip.
func Left(ctx context.Context, addr string, ip netip.Addr) bool {
	if _, err := netip.ParseAddrPort(addr); err == nil {
		return false
	}
	host, _, _ := net.SplitHostPort(addr)
	addrs, err := resolve(ctx, host, false)
	return err == nil && !slices.Contains(addrs, ip.Unmap())
}
