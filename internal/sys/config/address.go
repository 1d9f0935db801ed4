package config

import (
	"fmt"
	"net"
	"net/netip"
	"regexp"
	"strconv"
)

var (
	hostName = regexp.MustCompile(`^(\w[\w-]{0,62}\.)*\w[\w-]{0,62}\.?$`)
	// A name's last label is never a number. Some resolvers would take 192.0.2.010 for 192.0.2.8, and 10.1 for 10.0.0.1.
	endsInNumber = regexp.MustCompile(`(^|\.)(\d+|0[xX][[:xdigit:]]+)\.?$`)
)

// checkDial checks an address that other nodes will connect to.
func checkDial(addr string) error {
	host, port, err := net.SplitHostPort(addr)
	if n, portErr := strconv.ParseUint(port, 10, 16); err != nil || portErr != nil || n == 0 {
		return fmt.Errorf("%q is not an address; write HOST:PORT, such as 192.0.2.1:7400", addr)
	}
	if host == "" || net.ParseIP(host).IsUnspecified() {
		return fmt.Errorf("%q cannot be dialled; give the name or IP address that other nodes reach", addr)
	}
	return nil
}

// checkBind checks an optional address to listen on.
func checkBind(addr string) error {
	if addr == "" {
		return nil
	}
	_, port, err := net.SplitHostPort(addr)
	if _, portErr := strconv.ParseUint(port, 10, 16); err != nil || portErr != nil {
		return fmt.Errorf("%q is not an address; write IP:PORT, or :PORT for every interface", addr)
	}
	return nil
}

// validateAddresses refuses those that have the right form, but can never work.
func (c *Cluster) validateAddresses() (err error) {
	file := checker{first: &err}
	for s, site := range c.Sites {
		for i, relay := range site.Relays {
			k := file.within("sites", s).within("relays", i)
			k.field("addr", checkHost(relay.Addr))
			k.field("lan", checkHost(relay.LAN))
			k.field("listen", checkHost(relay.Listen))
			k.field("listen", checkFixedPort(relay.Listen))
			k.field("admin", checkHost(relay.Admin))
		}
	}
	if c.Controller != nil {
		file.field("controller.admin", checkHost(c.Controller.Admin))
	}
	return err
}

// checkHost checks what stands before an address's port, if anything does.
func checkHost(addr string) error {
	host, _, _ := net.SplitHostPort(addr)
	_, notIP := netip.ParseAddr(host)
	switch {
	case host == "" || notIP == nil:
		return nil
	case !hostName.MatchString(host) || len(host) > 254:
		return fmt.Errorf("%q is neither a name nor an IP address; write one such as relay.example.com or 192.0.2.1, with nothing around it", host)
	case endsInNumber.MatchString(host):
		return fmt.Errorf("%q is not an IP address; write four numbers from 0 to 255, with no leading zeros", host)
	}
	return nil
}

func checkFixedPort(addr string) error {
	_, port, _ := net.SplitHostPort(addr)
	if n, err := strconv.Atoi(port); err == nil && n == 0 {
		return fmt.Errorf("%q would take any free port, where no node would look; give the port that they dial", addr)
	}
	return nil
}
