package config

import (
	"regexp"
	"slices"

	"github.com/braid-net/braid/internal/sys/pki"
)

// An Offer is a folder of a host's in which braid cp may write.
type Offer struct {
	Name string   `yaml:"name"`
	Path string   `yaml:"path"`
	From []string `yaml:"from,omitempty"` // sites; nil means all, and an empty list none
}

var offerName = regexp.MustCompile(`^\w[\w.-]*$`)

func (n *Node) adoptOffers(s nodeSettings) (err error) {
	file := checker{first: &err}
	file.require(len(s.Offer) == 0 || n.Role == pki.Host, "offer", "a %s receives no copies; remove the section", n.Role)
	for i, o := range s.Offer {
		k := file.within("offer", i)
		k.require(offerName.MatchString(o.Name), "name", "%+q is not a name of letters, digits, dots and dashes, such as models", o.Name)
		k.require(!slices.ContainsFunc(n.Offer, func(other Offer) bool { return other.Name == o.Name }), "name", "%q is offered twice", o.Name)
		k.require(o.Path != "", "path", "give the folder, such as /data/models")
		for _, site := range o.From {
			k.require(slices.Contains(n.Cluster.SiteNames(), site), "from", "the cluster has no site %+q", site)
		}
		o.Path = n.resolve(o.Path)
		n.Offer = append(n.Offer, o)
	}
	return s.written.locate(err)
}
