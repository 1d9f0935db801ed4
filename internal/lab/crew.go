package lab

import (
	"context"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/braid-net/braid/internal/lab/scenario"
	"github.com/braid-net/braid/internal/lab/workload"
)

// crew commands the workers. It hides their restarts: a new process is brought
// to where the old one was, and answers whatever that left unanswered.
type crew struct {
	members  []*member // by site, then by host
	listener net.Listener
	fail     func(error) // told when a worker cannot go on
	ctx      context.Context
	cancel   context.CancelFunc
	running  sync.WaitGroup
}

// member is one host, through all its processes.
type member struct {
	host     workload.Host
	arrivals chan *workload.Channel
	requests chan request
	channel  atomic.Pointer[workload.Channel] // the newest process's
	busy     atomic.Bool

	// Only drive's goroutine uses these.
	script  []workload.Command // answered, and needed again after a restart
	pending *request
	entered bool // some process was sent this step's Enter
}

type request struct {
	command workload.Command
	answers chan<- answer
	moot    <-chan struct{} // closed when an elastic job has gone on without the answer; else nil
}

type answer struct {
	host  workload.Host
	reply workload.Reply
}

func startCrew(sites []scenario.Site, listener net.Listener, fail func(error)) *crew {
	c := &crew{listener: listener, fail: fail}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	for _, site := range sites {
		for id := range site.Hosts {
			c.members = append(c.members, &member{
				host:     workload.Host{Site: site.Name, ID: id},
				arrivals: make(chan *workload.Channel),
				requests: make(chan request, 1),
			})
		}
	}
	for _, m := range c.members {
		c.running.Go(func() { c.drive(m) })
	}
	c.running.Go(c.accept)
	return c
}

// close hangs up, which tells the workers to leave.
func (c *crew) close() {
	c.cancel()
	c.listener.Close()
	c.running.Wait()
}

// ask sends each host the command made for it, if any, and returns the replies
// that came before ctx ended. With no quorum, a host that did not reply must not be asked again.
func (c *crew) ask(ctx context.Context, until quorum, commandFor func(workload.Host) *workload.Command) map[workload.Host]workload.Reply {
	var moot chan struct{}
	if until != nil {
		moot = make(chan struct{})
		defer close(moot)
	}
	answers, asked := make(chan answer, len(c.members)), 0
	for _, m := range c.members {
		if command := commandFor(m.host); command != nil {
			m.offer(request{*command, answers, moot})
			asked++
		}
	}
	replies := make(map[workload.Host]workload.Reply, asked)
	var stragglers <-chan time.Time
	for len(replies) < asked {
		select {
		case a := <-answers:
			replies[a.host] = a.reply
		case <-stragglers:
			return replies
		case <-ctx.Done():
			return replies
		}
		if until == nil {
			continue
		}
		enough, some := until(replies)
		if enough {
			break
		}
		if some && stragglers == nil {
			stragglers = time.After(stragglerTime)
		}
	}
	return replies
}

// offer queues a request, in place of any that a host which is away has yet to take.
func (m *member) offer(r request) {
	select {
	case <-m.requests:
	default:
	}
	m.busy.Store(true)
	m.requests <- r
}

// busy lists the hosts that owe a reply.
func (c *crew) busy() []string {
	var names []string
	for _, m := range c.members {
		if m.busy.Load() {
			names = append(names, m.host.String())
		}
	}
	return names
}

func (c *crew) accept() {
	for {
		conn, err := c.listener.Accept()
		if err != nil {
			return
		}
		context.AfterFunc(c.ctx, func() { conn.Close() })
		c.running.Go(func() { c.greet(workload.NewChannel(conn)) })
	}
}

func (c *crew) greet(channel *workload.Channel) {
	var host workload.Host
	if channel.Receive(&host) != nil {
		return
	}
	for _, m := range c.members {
		if m.host == host {
			select {
			case m.arrivals <- channel:
			case <-c.ctx.Done():
			}
		}
	}
}

func (c *crew) drive(m *member) {
	for {
		select {
		case channel := <-m.arrivals:
			m.channel.Store(channel)
			c.serve(m, channel)
			channel.Close()
		case <-c.ctx.Done():
			return
		}
	}
}

// serve commands one process until it has gone.
func (c *crew) serve(m *member, channel *workload.Channel) {
	replies := make(chan workload.Reply, 1) // one command is outstanding at most
	c.running.Go(func() {
		defer close(replies)
		for {
			var reply workload.Reply
			if channel.Receive(&reply) != nil {
				return
			}
			replies <- reply
		}
	})
	for _, command := range m.script {
		if _, ok := c.exchange(m, command, nil, replies); !ok {
			return
		}
	}
	for {
		if m.pending == nil {
			select {
			case next := <-m.requests:
				m.pending = &next
			case <-replies: // closed
				return
			}
		}
		command := m.pending.command
		reply, ok := c.exchange(m, command, m.pending.moot, replies)
		if !ok {
			return
		}
		if m.pending.moot == nil { // a host that comes back to an elastic job catches up by itself
			m.script = append(m.script, command)
		}
		if command.Check != nil { // the step is over; only Join is needed again
			m.script, m.entered = m.script[:1], false
		}
		m.busy.Store(false)
		m.pending.answers <- answer{m.host, reply}
		m.pending = nil
	}
}

func (c *crew) exchange(m *member, command workload.Command, moot <-chan struct{}, replies <-chan workload.Reply) (workload.Reply, bool) {
	select {
	case <-moot:
		return workload.Reply{}, true
	default:
	}
	if command.Enter != nil {
		if m.entered {
			c.resendTo(m)
		}
		m.entered = true
	}
	if m.channel.Load().Send(command) != nil {
		return workload.Reply{}, false
	}
	var reply workload.Reply
	var ok bool
	select {
	case reply, ok = <-replies:
	case <-moot:
		_ = m.channel.Load().Send(workload.Command{GiveUp: true}) // if it has died, replies ends
		reply, ok = <-replies
	}
	if reply.Error != "" {
		c.fail(fmt.Errorf("%s: %s", m.host, reply.Error))
		return reply, false
	}
	return reply, ok
}

func (c *crew) resendTo(restarted *member) {
	for _, m := range c.members {
		if channel := m.channel.Load(); channel != nil && m != restarted {
			_ = channel.Send(workload.Command{Resend: &restarted.host}) // a dead sender starts over anyway
		}
	}
}
