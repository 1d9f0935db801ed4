package lan

import (
	"context"
	"encoding/binary"
	"io"
	"net"
	"slices"

	"github.com/braid-net/braid/internal/proto/drive"
	"github.com/braid-net/braid/internal/sys/config"
	"github.com/braid-net/braid/internal/sys/pki"
	"github.com/braid-net/braid/internal/sys/secure"
)

// A host that has ended must be told from one that is paused or cut off, and its usual connections cannot
// do that: both ends give those up after a short silence. So it also holds a lifeline, on which it says which process it is and then
// nothing more. It closes that only when its endpoint closes, and the kernel does when the process dies.

// lifelines is how many a host holds, so that one relay that is down or paused hides nothing.
const lifelines = 2

// holdLifeline keeps the n'th lifeline until ctx ends. Each has its own share of the site's relays to choose from.
func (d *dialer) holdLifeline(ctx context.Context, n int) {
	for turn := d.node.ID; ctx.Err() == nil; turn++ {
		var share []config.Relay
		for pair := range slices.Chunk(d.node.Latest().Site(d.node.SiteID()).Relays, lifelines) {
			if n < len(pair) {
				share = append(share, pair[n])
			}
		}
		if len(share) > 0 {
			d.holdOne(ctx, share[turn%len(share)])
		}
		drive.Sleep(ctx, lastRetry/4)
	}
}

func (d *dialer) holdOne(ctx context.Context, r config.Relay) {
	relay := pki.Identity{Role: pki.Relay, Site: d.node.Site, ID: r.ID}
	conn, err := secure.Call{From: d.node, To: relay, Addr: r.LAN, Purpose: secure.Lifeline, Dialer: d.handler.Dialer}.Dial(ctx)
	if err != nil {
		drive.Sleep(ctx, lastRetry)
		return
	}
	defer conn.CloseWith(ctx)()
	_, _ = conn.Write(binary.BigEndian.AppendUint32(nil, d.handler.Process)) // if this fails, so does the read
	_, _ = conn.ReadByte()
	if tcp, ok := conn.Socket().(*net.TCPConn); ok {
		_ = tcp.SetLinger(0) // this host lives on, so the end must not look clean
	}
}

// AwaitEnd is the relay's end of a lifeline. It returns once that is over, and reports whether the process is.
func AwaitEnd(conn *secure.Conn) (process uint32, ended bool) {
	if binary.Read(conn, binary.BigEndian, &process) != nil {
		return 0, false
	}
	_, err := conn.ReadByte()
	return process, err == io.EOF
}
