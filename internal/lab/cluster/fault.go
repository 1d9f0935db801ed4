package cluster

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/braid-net/braid/internal/lab/scenario"
	"github.com/braid-net/braid/internal/sys/pki"
)

// Undo ends a fault. Calls after the first do nothing.
type Undo func() error

// Apply begins a fault now, at all its targets or at none. It ignores the
// fault's times. Faults may overlap, even at one target.
func (c *Cluster) Apply(fault scenario.Fault) (Undo, error) {
	fault.Step, fault.AfterS = 0, 0
	alone := *c.options.Scenario
	alone.Faults = []scenario.Fault{fault}
	if err := alone.Validate(); err != nil {
		return nil, err
	}
	if fault.Do == scenario.Late {
		return nil, errors.New("late: only a scenario's own job can be made late")
	}
	var undos []Undo
	undoAll := sync.OnceValue(func() (err error) {
		for _, undo := range undos {
			err = errors.Join(err, undo())
		}
		return err
	})
	for _, name := range fault.Targets {
		begun, err := c.applyAt(fault, name)
		undos = append(undos, begun...)
		if err != nil {
			return nil, errors.Join(fmt.Errorf("%s %s: %w", fault.Do, name, err), undoAll())
		}
	}
	return undoAll, nil
}

// applyAt returns how to undo what it began, even with an error.
func (c *Cluster) applyAt(fault scenario.Fault, name string) (undos []Undo, err error) {
	target, err := scenario.ParseTarget(name)
	if err != nil {
		return nil, err
	}
	onNetwork := func(undo func(), failed error) {
		err = errors.Join(err, failed)
		if failed == nil {
			undos = append(undos, func() error { undo(); return nil })
		}
	}
	onNode := func(undo Undo, failed error) {
		err = errors.Join(err, failed)
		if undo != nil {
			undos = append(undos, undo)
		}
	}
	if target.Kind == scenario.KindLink {
		onNetwork(c.network.Impair(target.Site, target.To, fault))
		return undos, err
	}
	if target.Kind == scenario.KindSite && fault.Do == scenario.Isolate {
		onNetwork(c.network.IsolateSite(target.Site))
		return undos, err
	}
	for _, node := range c.Targets(target) {
		switch fault.Do {
		case scenario.Kill:
			undos = append(undos, node.Kill())
		case scenario.PowerLoss:
			onNode(node.CutPower())
		case scenario.OldDisk:
			onNode(node.AgeDisk())
		case scenario.FullDisk:
			onNode(node.FillDisk())
		case scenario.Pause:
			undos = append(undos, node.Pause())
		case scenario.Starve:
			undos = append(undos, node.Starve(fault.Pct))
		case scenario.Steal:
			onNetwork(node.Net.Impair(fault))
			undos = append(undos, node.followSteal())
		case scenario.Isolate:
			onNetwork(node.Net.Isolate())
		default:
			onNetwork(node.Net.Impair(fault))
		}
	}
	return undos, err
}

// Targets returns the nodes that a target other than a link names. The first
// site's include the controller.
func (c *Cluster) Targets(target scenario.Target) []*Node {
	if target.Kind == scenario.KindController {
		return c.nodes[len(c.nodes)-1:]
	}
	if target.Kind == scenario.KindSite {
		return slices.DeleteFunc(slices.Clone(c.nodes), func(n *Node) bool { return n.Site != target.Site })
	}
	nodes := c.NodesOf(target.Site, pki.Role(target.Kind))
	if target.All || len(nodes) == 0 {
		return nodes
	}
	return []*Node{nodes[target.N%len(nodes)]}
}
