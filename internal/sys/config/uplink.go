package config

import (
	"fmt"
	"reflect"

	"go.yaml.in/yaml/v3"

	"github.com/braid-net/braid/internal/proto/mesh"
)

// Uplink is the Mbit/s that all of a site's links share, headers included; 0 where the file does not say.
// One number in the file stands for both directions.
type Uplink struct {
	Out float64 `yaml:"out,omitempty" empty:"none"`
	In  float64 `yaml:"in,omitempty" empty:"none"`
}

// UplinkOf returns what the file says of a site's uplink, in bytes a second with headers.
func (c *Cluster) UplinkOf(site mesh.Site) mesh.Uplink {
	stated := c.Site(site).UplinkMbps
	return mesh.Uplink{Out: BytesPerSecond(stated.Out), In: BytesPerSecond(stated.In)}
}

// readUplink is read for an Uplink. It checks the rates too, since only here does 0 differ from none.
func (w written) readUplink(path string, n *yaml.Node) (*yaml.Node, error) {
	if isEmpty(n) {
		return scalar("!!null", ""), nil
	}
	if n.Kind != yaml.MappingNode {
		mbps, err := uplinkMbps(path, n)
		return &yaml.Node{Kind: yaml.MappingNode, Content: []*yaml.Node{scalar("!!str", "out"), plain(mbps), scalar("!!str", "in"), plain(mbps)}}, err
	}
	fields, err := w.readFields(path, n, reflect.TypeFor[Uplink]())
	for _, at := range []string{path + ".out", path + ".in"} {
		if value := w[at]; value != nil && !isEmpty(value) {
			if _, err := uplinkMbps(at, unalias(value)); err != nil {
				return nil, err
			}
		}
	}
	return fields, err
}

func uplinkMbps(path string, n *yaml.Node) (float64, error) {
	mbps, ok := number(n)
	switch {
	case n.Kind != yaml.ScalarNode:
		return 0, fmt.Errorf("%s: wrong kind of value; write uplink_mbps: 25000, or uplink_mbps: {out: 10000, in: 25000}", path)
	case !ok:
		return 0, fmt.Errorf("%s: %.80q is not a plain number; give Mbit/s with no unit or comma, as in 25000 for 25 Gbit/s", path, n.Value)
	case checkMbps(mbps) != nil:
		return 0, fmt.Errorf("%s: %v is not an uplink's rate; give Mbit/s above 0, or remove the field", path, mbps)
	}
	return mbps, nil
}
