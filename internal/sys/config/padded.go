package config

import (
	"fmt"
	"strconv"
	"strings"

	"go.yaml.in/yaml/v3"
)

// The first release read a number with a leading zero as octal, and so issued the keys of `id: 010` to node 8.
// It is 10 now, but nothing that has been issued changes its number unasked.

// asOctal returns how that release read a whole number, if that differs from how it is read now. n may be nil.
func asOctal(n *yaml.Node) (int, bool) {
	if n == nil || n.ShortTag() != "!!int" {
		return 0, false
	}
	text := strings.ReplaceAll(strings.TrimPrefix(unalias(n).Value, "+"), "_", "")
	octal, err := strconv.ParseInt(text, 8, 32)
	return int(octal), err == nil && text[0] == '0' && octal >= 8
}

// padded returns the numbers that have two readings.
func (w written) padded() (padded written) {
	for path, n := range w {
		if _, differs := asOctal(n); !differs {
			continue
		}
		if padded == nil {
			padded = written{}
		}
		padded[path] = n
	}
	return padded
}

// checkPaddedNumbers refuses a number whose other reading is what was published last.
func (c *Cluster) checkPaddedNumbers(last *Cluster) (err error) {
	k := checker{first: &err}
	const advice = "this cluster's keys were issued for %d, which is what a leading zero once made of it; write %[1]d to keep that, or %d to change it"
	for s, site := range c.Sites {
		id, known := last.SiteID(site.Name)
		if !known {
			continue
		}
		was, hosts := last.Site(id), fmt.Sprintf("sites[%d].hosts", s)
		if octal, differs := asOctal(c.padded[hosts]); differs {
			k.require(was.Hosts != octal, hosts, advice, octal, site.Hosts)
		}
		for i, relay := range site.Relays {
			octal, differs := asOctal(c.padded[relayIDPath(s, i)])
			old, issued := was.Relay(octal)
			_, stays := site.Relay(octal)
			if now, _ := was.Relay(relay.ID); differs && issued && now.LAN != relay.LAN {
				k.require(stays && old.LAN != relay.LAN, relayIDPath(s, i), advice, octal, relay.ID)
			}
		}
	}
	return c.padded.locate(err)
}
