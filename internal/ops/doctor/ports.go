package doctor

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"net/url"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/braid-net/braid/internal/sys/config"
	"github.com/braid-net/braid/internal/sys/secure"
)

// port is one that a node binds as it starts, unless its address is empty.
type port struct {
	check, network, address, setting string

	own      func(failure error) bool // whether the node itself has it
	replaced func() bool              // whether a flag may have; nil if there is none
}

// checkPorts names each port that cannot be bound, unless the node itself has it.
func checkPorts(ctx context.Context, node *config.Node, runningHost func() bool) (findings []Finding) {
	listens := sync.OnceValue(func() bool { return relayListens(ctx, node) })
	ports := []port{
		{"relay port", "tcp", node.Listen, "this relay's addr or listen", func(error) bool { return listens() }, nil},
		{"relay port", "udp", node.Listen, "this relay's addr or listen", func(error) bool { return listens() }, nil},
		{"admin port", "tcp", node.Admin, "this node's admin address", func(error) bool { return servesAdmin(ctx, node) }, runningHost},
	}
	for _, tunnel := range node.Forward.Tunnels { // a call to one would reach its destination
		ports = append(ports, port{"tunnel port", "tcp", tunnel.Listen, "the tunnel's listen",
			func(err error) bool { return errors.Is(err, unix.EADDRINUSE) && runningHost() }, nil})
	}
	for i, err := range bindAll(ports) {
		p := ports[i]
		if err == nil || p.own(err) {
			continue
		}
		fix := "change " + p.setting
		if errors.Is(err, unix.EADDRINUSE) {
			fix = "stop whatever has that port, which does not answer as this node, or " + fix
		}
		mayWork := errors.Is(err, fs.ErrPermission) || (p.replaced != nil && p.replaced())
		findings = append(findings, Finding{p.check, failUnless(mayWork), err.Error(), fix})
	}
	return findings
}

// bindAll holds all the ports at once, as the node would.
func bindAll(ports []port) []error {
	failures := make([]error, len(ports))
	for i, p := range ports {
		if p.address == "" {
			continue
		}
		socket, err := p.bind()
		if err == nil {
			defer socket.Close()
		}
		failures[i] = err
	}
	return failures
}

func (p port) bind() (io.Closer, error) {
	if p.network == "udp" {
		return net.ListenPacket(p.network, p.address)
	}
	return net.Listen(p.network, p.address)
}

// relayListens reports whether the relay answers on this machine. One that stands by, or is still starting, answers this call too.
func relayListens(ctx context.Context, node *config.Node) bool {
	answered, _ := secure.Call{From: node, To: node.Identity, Addr: onThisMachine(node.Listen), Dialer: new(net.Dialer)}.CompareRevocations(ctx)
	return answered
}

// servesAdmin reports whether the metrics at a node's admin address are its own.
func servesAdmin(ctx context.Context, node *config.Node) bool {
	const enough = 64 << 10 // every sample names the node
	page := url.URL{Scheme: "http", Host: onThisMachine(node.Admin), Path: "/metrics"}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, page.String(), nil)
	if err != nil {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, secure.HandshakeTime)
	defer cancel()
	reply, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(request.WithContext(ctx)) // so with no proxy, and no redirect
	if err != nil {
		return false
	}
	defer reply.Body.Close()
	text, _ := io.ReadAll(io.LimitReader(reply.Body, enough)) // a part will do
	return bytes.Contains(text, fmt.Appendf(nil, "node=%q", node.Identity.String()))
}

// onThisMachine returns where to call a listener that was given an address.
func onThisMachine(address string) string {
	host, port, _ := net.SplitHostPort(address) // LoadNode has checked it
	if host == "" || net.ParseIP(host).IsUnspecified() {
		return net.JoinHostPort("127.0.0.1", port)
	}
	return address
}
