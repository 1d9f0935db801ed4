package wan

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// crew is a network's pumps. A pump's sleeps cost more than a gigabit of packets does, so
// one begins with all the shapers, and any that is strained gives half of its own to a new one.
type crew struct {
	network  *Network
	wake     int // an eventfd that ends every wait, when stopping
	stopping atomic.Bool
	running  sync.WaitGroup

	mu     sync.Mutex // a leaf
	pumps  []*pump
	pumpOf []*pump // by shaper
	tuns   [][]int // by shaper
}

func startCrew(n *Network) (*crew, error) {
	c := &crew{network: n, tuns: make([][]int, len(n.shapers))}
	first, err := newPump(c)
	if err != nil {
		return nil, err
	}
	c.wake, err = unix.Eventfd(0, unix.EFD_CLOEXEC)
	if err != nil {
		unix.Close(first.epoll)
		return nil, fmt.Errorf("create eventfd: %w", err)
	}
	first.shapers = slices.Clone(n.shapers)
	c.pumps, c.pumpOf = []*pump{first}, slices.Repeat([]*pump{first}, len(n.shapers))
	c.running.Go(first.run)
	return c, nil
}

// watch gives a shaper what is sent to a TUN's queue.
func (c *crew) watch(tun int, s *shaper) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.tuns[s.number] = append(c.tuns[s.number], tun)
	return c.pumpOf[s.number].watch(tun, s)
}

// relieve is called by a pump between its passes. If the system refuses a new one, it carries on, and is late if it must be.
func (c *crew) relieve(p *pump) {
	c.mu.Lock()
	defer c.mu.Unlock()
	helper, err := newPump(c)
	if err != nil {
		return
	}
	var kept []*shaper
	for i, s := range p.shapers {
		if i%2 == 0 { // neighbours in the list tend to be alike
			kept = append(kept, s)
			continue
		}
		helper.shapers = append(helper.shapers, s)
		if slices.ContainsFunc(c.tuns[s.number], func(tun int) bool { return helper.watch(tun, s) != nil }) {
			unix.Close(helper.epoll)
			return
		}
	}
	for _, s := range helper.shapers {
		c.pumpOf[s.number] = helper
		for _, tun := range c.tuns[s.number] {
			_ = unix.EpollCtl(p.epoll, unix.EPOLL_CTL_DEL, tun, nil) // fails only if it was never watched
		}
	}
	p.shapers, c.pumps = kept, append(c.pumps, helper)
	c.running.Go(helper.run)
}

func (c *crew) stop() {
	c.stopping.Store(true)
	_, _ = unix.Write(c.wake, []byte{1, 0, 0, 0, 0, 0, 0, 0}) // cannot fail on a fresh eventfd
	c.running.Wait()
	unix.Close(c.wake)
	for _, p := range c.pumps {
		unix.Close(p.epoll)
	}
}
