package admin

import (
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"os"
	"slices"
	"strings"
)

// NamesVariable is the environment variable that lists, with commas, more names by which a server may be asked.
const NamesVariable = "BRAID_ADMIN_NAMES"

// refuseStrangeNames stops DNS rebinding. A hostile web site can point its own name
// at this machine, and a browser then lets its scripts read our answers. But the
// browser still sends that name as the Host, and an IP address cannot be repointed.
func refuseStrangeNames(h http.Handler, addr string) http.Handler {
	machine, _ := os.Hostname() // a machine with no name is asked by its address
	var known []string
	for _, name := range append(strings.Split(os.Getenv(NamesVariable), ","), "localhost", machine, addr) {
		known = append(known, nameIn(name))
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		name := nameIn(r.Host)
		_, notAddress := netip.ParseAddr(name)
		if notAddress != nil && !slices.Contains(known, name) {
			why := fmt.Sprintf("this server is not known as %q: ask by its IP address, or add the name to $%s and restart it", name, NamesVariable)
			http.Error(w, why, http.StatusMisdirectedRequest)
			return
		}
		h.ServeHTTP(w, r)
	})
}

// nameIn returns the host of HOST or HOST:PORT, spelt in one way.
func nameIn(addr string) string {
	host, _, err := net.SplitHostPort(addr)
	if err != nil {
		host = addr
	}
	return strings.ToLower(strings.Trim(host, " []."))
}
