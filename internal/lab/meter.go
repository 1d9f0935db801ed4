package lab

import (
	"bufio"
	"context"
	"net/http"
	"os"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/braid-net/braid/internal/lab/cluster"
	"github.com/braid-net/braid/internal/lab/workload"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/sys/pki"
)

// scrapeLimit keeps a paused relay from stretching a compute gap by much.
const scrapeLimit = 250 * time.Millisecond

// reading is what the lab has used so far.
type reading struct {
	carried, overflow uint64
	cpuSeconds        map[string]float64
	byNode            map[*cluster.Node]time.Duration
	at                time.Time
}

func (r *runner) carried() uint64 {
	var bytes uint64
	for _, link := range r.cluster.Network().Links() {
		bytes += link.CarriedBytes
	}
	return bytes
}

func (r *runner) meter() reading {
	now := reading{cpuSeconds: map[string]float64{"emulator": cluster.ProcessUsage(os.Getpid()).CPU.Seconds()},
		byNode: map[*cluster.Node]time.Duration{}, at: time.Now()}
	for _, link := range r.cluster.Network().Links() {
		now.carried += link.CarriedBytes
		now.overflow += link.OverflowBytes
	}
	for _, node := range r.cluster.Nodes() {
		now.byNode[node] = node.Usage().CPU
		now.cpuSeconds[string(node.Role)] += now.byNode[node].Seconds()
	}
	return now
}

func (now reading) since(before reading) reading {
	spent := reading{carried: now.carried - before.carried, overflow: now.overflow - before.overflow, cpuSeconds: map[string]float64{}}
	for role, seconds := range now.cpuSeconds {
		spent.cpuSeconds[role] = seconds - before.cpuSeconds[role]
	}
	return spent
}

// busiest returns, by role, the most CPU time that one process has used since before, in the unit given.
func (now reading) busiest(before reading, unit time.Duration) map[string]float64 {
	most := map[string]float64{}
	for node, used := range now.byNode {
		most[string(node.Role)] = max(most[string(node.Role)], float64(used-before.byNode[node])/float64(unit))
	}
	return most
}

// total puts the whole run's figures into the report.
func (r *runner) total() {
	report, network, all := r.report, r.cluster.Network(), r.meter()
	report.WANBytes, report.OverflowBytes, report.CPUSeconds = all.carried, all.overflow, all.cpuSeconds
	report.SentBytes = r.sent.total().ByName()
	if least := 2 * int64(report.Sites-1) * report.GradientBytes * int64(len(report.Steps)); least > 0 {
		report.BytesRatio = float64(all.carried+all.overflow) / float64(least)
	}
	report.Tenants = r.shares.Shares()
	report.WeightChurnPerS, report.ChurnSeconds = r.churn.perSecond(), r.churn.seconds
	for _, link := range network.Links() {
		report.Links = append(report.Links, Link{link.From, link.To, link.CarriedBytes, link.OverflowBytes, link.LostBytes})
	}
	for _, node := range r.cluster.Nodes() {
		switch node.Role {
		case pki.Relay:
			report.PeakRelayRSSBytes = max(report.PeakRelayRSSBytes, node.Usage().PeakRSS)
		case pki.Host:
			report.PeakHostRSSBytes = max(report.PeakHostRSSBytes, node.Usage().PeakRSS)
		}
	}
	late := network.Lateness()
	report.Lateness = Lateness{1e3 * late.Mean.Seconds(), 1e3 * late.P99.Seconds(), 1e3 * late.Max.Seconds(), late.MissedPackets, late.Behind()}
}

// footprints returns each role's largest process. Over a long run they show leaks.
// It also brings the count of bytes sent up to date.
func (r *runner) footprints(ctx context.Context, record *record) map[string]Footprint {
	ctx, cancel := context.WithTimeout(ctx, scrapeLimit)
	defer cancel()
	nodes := r.cluster.Nodes()
	found, usage := make([]Footprint, len(nodes)), make([]cluster.Usage, len(nodes))
	sent := make([]mesh.Sent, len(nodes))
	var scraping sync.WaitGroup
	for i, node := range nodes {
		usage[i] = node.Usage()
		if node.Role != pki.Host {
			scraping.Go(func() { found[i], sent[i] = scrape(ctx, node) })
		} else if checked := record.checked[workload.Host{Site: node.Site, ID: node.ID}]; checked != nil {
			found[i].Goroutines = checked.Goroutines
		}
	}
	scraping.Wait()
	largest := map[string]Footprint{}
	for i, node := range nodes {
		r.sent.note(node, sent[i])
		most := largest[string(node.Role)]
		largest[string(node.Role)] = Footprint{
			max(most.RSSBytes, usage[i].RSS), max(most.Descriptors, usage[i].Descriptors),
			max(most.Goroutines, found[i].Goroutines), max(most.Allocations, found[i].Allocations),
		}
	}
	return largest
}

// scrape reads a node's goroutines, allocations and bytes sent from its metrics. They are 0 if the node is down.
func scrape(ctx context.Context, node *cluster.Node) (found Footprint, sent mesh.Sent) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+node.Admin+"/metrics", nil)
	if err != nil {
		return found, sent
	}
	response, err := (&http.Transport{DialContext: node.Net.DialContext, DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return found, sent
	}
	defer response.Body.Close()
	for lines := bufio.NewScanner(response.Body); lines.Scan(); {
		name, rest, _ := strings.Cut(lines.Text(), "{")
		labels, value, _ := strings.Cut(rest, "} ")
		switch n, _ := strconv.ParseFloat(value, 64); name {
		case "braid_goroutines":
			found.Goroutines = int(n)
		case "braid_allocations_total":
			found.Allocations = int(n)
		case "braid_relay_sent_bytes_total":
			for p := range mesh.Purposes {
				if strings.Contains(labels, `purpose="`+p.String()) {
					sent[p] = uint64(n)
				}
			}
		}
	}
	return found, sent
}

// sentCounts adds up the relays' counts, which begin again when one restarts.
type sentCounts struct {
	last  map[*cluster.Node]mesh.Sent
	ended mesh.Sent
}

func (c *sentCounts) note(node *cluster.Node, sent mesh.Sent) {
	if sent.Total() == 0 {
		return // it did not answer
	}
	if c.last == nil {
		c.last = map[*cluster.Node]mesh.Sent{}
	}
	if sent.Total() < c.last[node].Total() {
		c.ended.Add(c.last[node])
	}
	c.last[node] = sent
}

func (c *sentCounts) total() mesh.Sent {
	all := c.ended
	for _, sent := range c.last {
		all.Add(sent)
	}
	return all
}
