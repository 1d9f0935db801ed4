package apitest

import (
	"context"
	"log"
	"log/slog"
	"net"
	"os"
	"sync"
	"testing"
	"time"

	"go.uber.org/goleak"

	"github.com/braid-net/braid"
	"github.com/braid-net/braid/internal/run/node"
	"github.com/braid-net/braid/internal/sys/config"
	"github.com/braid-net/braid/internal/sys/pki"
)

var (
	siteNames = []string{"east", "west", "north"}
	quiet     = slog.New(slog.DiscardHandler)
)

// shared is the cluster on loopback that the tests run side by side on: a
// controller, and at each site a relay and hosts. Host 0 of each site is always
// open; the others are for tests that need an endpoint to themselves.
var shared struct {
	dir       string
	addrs     []string
	relays    []*node.Relay
	endpoints []*braid.Endpoint
}

const (
	restartingHost = iota + 1
	closingHost
	stalledHost
	forwardingHost
	lateHost
	bereavedHost
	unheardHost
	patientHost
	finishingHost
	crowdedHost
	bereftHost
	floodedHost
	floodingHost
	runningHost
	blockedHost
	overtakenHost
	refusedHost
	storingHost
	busyHost
	misledHost
	downloadingHost
	desertedHost
	absentHost
	replacedHost
	hostsPerSite
)

func TestMain(m *testing.M) {
	stop := startShared()
	code := m.Run()
	stop()
	if err := goleak.Find(goleak.IgnoreAnyFunction("os/signal.loop")); err != nil && code == 0 {
		log.Fatal(err)
	}
	os.Exit(code)
}

func startShared() (stop func()) {
	shared.dir = must(os.MkdirTemp("", "braid-test"))
	file := &config.Cluster{Name: "test", Controller: &config.Controller{Site: siteNames[0]}}
	var releases []func()
	for _, site := range siteNames {
		addr, release := reservePort()
		releases = append(releases, release)
		shared.addrs = append(shared.addrs, addr)
		file.Sites = append(file.Sites, config.Site{Name: site, Hosts: hostsPerSite, Relays: []config.Relay{{Addr: addr, Listen: addr}}})
	}
	if err := config.Init(file, shared.dir); err != nil {
		log.Fatal(err)
	}
	load := func(role pki.Role, site string) *config.Node {
		return must(config.LoadNode(config.NodeFile(shared.dir, pki.Identity{Role: role, Site: site})))
	}
	for i, site := range siteNames {
		settings := load(pki.Relay, site)
		releases[i]()
		shared.relays = append(shared.relays, must(node.NewRelay(settings, quiet)))
	}
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { must(node.NewController(load(pki.Controller, siteNames[0]), quiet)).Run(ctx) })
	for i, relay := range shared.relays {
		running.Go(func() { relay.Run(ctx) })
		shared.endpoints = append(shared.endpoints, open(i, 0))
	}
	return func() {
		for _, e := range shared.endpoints {
			e.Close()
		}
		cancel()
		running.Wait()
		os.RemoveAll(shared.dir)
	}
}

// reservePort holds a loopback port for both TCP and UDP, as a relay needs, until release is called.
func reservePort() (addr string, release func()) {
	for {
		tcp := must(net.Listen("tcp", "127.0.0.1:0"))
		udp, err := net.ListenPacket("udp", tcp.Addr().String())
		if err == nil {
			return tcp.Addr().String(), func() { tcp.Close(); udp.Close() }
		}
		tcp.Close()
	}
}

func open(site, host int) *braid.Endpoint {
	return must(braid.Open(config.NodeFile(shared.dir, pki.Identity{Role: pki.Host, Site: siteNames[site], ID: host}), braid.WithLogger(quiet)))
}

// eventually waits for a condition. If it never holds, the test binary's own time limit says where.
func eventually(done func() bool) {
	for !done() {
		time.Sleep(5 * time.Millisecond)
	}
}

// each runs f for every rank at once.
func each(ranks int, f func(rank int)) {
	var wg sync.WaitGroup
	for rank := range ranks {
		wg.Go(func() { f(rank) })
	}
	wg.Wait()
}

// member is one host's part in a test's job.
type member struct {
	*braid.Job
	group *braid.Group
}

func jobConfig(t *testing.T, ranks, host int) braid.JobConfig {
	cfg := braid.JobConfig{Name: t.Name(), Hosts: make(map[string][]int)}
	for _, site := range siteNames[:ranks] {
		cfg.Hosts[site] = []int{host}
	}
	return cfg
}

func join(e *braid.Endpoint, cfg braid.JobConfig) member {
	job := must(e.Join(context.Background(), cfg))
	return member{job, must(job.Group(0))}
}

// joinAll forms a job, which ends with the test, of one endpoint at each of cfg's sites.
func joinAll(t *testing.T, endpoints []*braid.Endpoint, cfg braid.JobConfig) []member {
	members := make([]member, len(cfg.Hosts))
	each(len(members), func(rank int) { members[rank] = join(endpoints[rank], cfg) })
	t.Cleanup(func() { each(len(members), func(rank int) { members[rank].Close() }) })
	return members
}

// step has every member begin a step, do its part and commit, and returns how each fared.
func step(t *testing.T, members []member, part func(rank int, s *braid.Step, g *braid.Group)) []error {
	errs := make([]error, len(members))
	each(len(members), func(rank int) {
		s, err := members[rank].Begin(t.Context())
		if err == nil {
			part(rank, s, members[rank].group)
			err = s.Commit(t.Context())
		}
		errs[rank] = err
	})
	return errs
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}
