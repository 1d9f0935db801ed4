package lab

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"sync"
	"text/tabwriter"
	"time"

	"golang.org/x/sys/unix"

	"github.com/braid-net/braid/internal/lab/workload"
	"github.com/braid-net/braid/internal/proto/mesh"
)

// How often the line of live progress is redrawn on a terminal, or else printed.
const (
	redrawEvery = 100 * time.Millisecond
	remindEvery = 10 * time.Second
)

// display tells a person how a run is going. Goroutines may share it.
type display struct {
	terminal bool
	width    int

	mu  sync.Mutex // keeps lines whole; a leaf
	out io.Writer
}

func newDisplay(out io.Writer) *display {
	d := &display{out: cmp.Or(out, io.Discard)}
	if file, ok := out.(*os.File); ok {
		if size, err := unix.IoctlGetWinsize(int(file.Fd()), unix.TIOCGWINSZ); err == nil && size.Col > 0 {
			d.terminal, d.width = true, int(size.Col)
		}
	}
	return d
}

// write replaces the line of live progress, if there is one.
func (d *display) write(text string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.terminal {
		text = "\r\x1b[K" + text
	}
	fmt.Fprint(d.out, text)
}

func (d *display) line(format string, args ...any) { d.write(fmt.Sprintf(format, args...) + "\n") }

// live shows a changing line until it is stopped.
func (d *display) live(status func() string) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var showing sync.WaitGroup
	showing.Go(func() {
		for !d.terminal && sleepUntil(ctx, time.Now().Add(remindEvery)) {
			d.line("  %s", status())
		}
		for d.terminal && sleepUntil(ctx, time.Now().Add(redrawEvery)) {
			text := status()
			d.write(text[:min(len(text), d.width-1)])
		}
		d.write("")
	})
	return func() {
		cancel()
		showing.Wait()
	}
}

func (d *display) header(r *Report, name string) {
	d.line("lab %s: %s at scale 1/%g, %d sites of %d relays and %d hosts, %s paths, %s lanes",
		name, r.Scenario, r.Scale, r.Sites, r.Relays, r.Hosts, r.Paths, r.Lanes)
	if r.Unshaped != "" {
		d.line("warning: UNSHAPED, on plain loopback with no delay, loss or limits: %s", r.Unshaped)
	}
}

func (d *display) ready(r *Report) {
	work := "streams"
	if r.GradientBytes > 0 {
		work = fmt.Sprintf("%s (%s, %s, %s) in %d rings, schedule %s", byteSize(uint64(r.GradientBytes)), r.DType, r.Values, r.Codec, r.Rings, r.Schedule)
	}
	d.line("ready in %.1f s; %d steps of %s, %g s apart", r.StartupS, r.PlannedSteps, work, r.ComputeS)
}

func (d *display) fault(what string, forS float64) {
	if forS > 0 {
		what += fmt.Sprintf(" for %g s", forS)
	}
	d.line("  fault: %s", what)
}

func (d *display) step(r *Report, s Step) {
	text := fmt.Sprintf("step %2d at %6.1f s:", s.Step, s.StartS)
	if r.GradientBytes > 0 {
		text += fmt.Sprintf("  sync %5.2f s", s.SyncS)
	}
	if s.StreamsS > 0 {
		text += fmt.Sprintf("  streams %5.2f s", s.StreamsS)
	}
	if s.Moved > 0 {
		text += fmt.Sprintf("  %d moved", s.Moved)
	}
	verdict := "verified"
	if !s.Verified {
		verdict = "NOT VERIFIED"
	}
	d.line("%s  least %5.2f s  floor %5.2f s  %8s  %s", text, s.LeastS, s.FloorS, byteSize(s.WANBytes), verdict)
	d.details("an attempt failed: ", s.Aborts)
	var uncommitted []string
	for site, outcome := range s.Outcomes {
		if outcome != workload.Committed {
			uncommitted = append(uncommitted, fmt.Sprintf("%s: %s", site, outcome))
		}
	}
	slices.Sort(uncommitted)
	d.details("", uncommitted)
	d.details("", s.Problems)
}

func (d *display) details(prefix string, lines []string) {
	const most = 6
	for _, line := range lines[:min(len(lines), most)] {
		d.line("  %s%s", prefix, line)
	}
	if len(lines) > most {
		d.line("  and %d more", len(lines)-most)
	}
}

func (d *display) summary(r *Report) {
	if r.WANBytes > 0 {
		d.write("\n" + linkTable(r.Links))
		d.line("links carried %s, and their queues dropped %.2f%% as much; %d chunks resent; churn %.3f a second",
			byteSize(r.WANBytes), 100*float64(r.OverflowBytes)/float64(r.WANBytes), r.Resent, r.WeightChurnPerS)
		var parts []string
		for p := range mesh.Purposes {
			parts = append(parts, fmt.Sprint(p, " ", byteSize(r.SentBytes[p.String()])))
		}
		d.line("relays sent: %s; %.3f times an uncompressed all-reduce", strings.Join(parts, ", "), r.BytesRatio)
	}
	for _, t := range r.Tenants {
		d.line("tenant from %s to %s, %d x %s: %s of the link in steps, %s between", t.From, t.To, t.Flows, t.TCP, percent(t.InSteps), percent(t.Between))
	}
	d.line("peak memory: relay %s, host %s, reordering %s; CPU: relays %.1f s, hosts %.1f s, controller %.1f s, emulator %.1f s",
		byteSize(uint64(r.PeakRelayRSSBytes)), byteSize(uint64(r.PeakHostRSSBytes)), byteSize(uint64(r.PeakReorderBytes)),
		r.CPUSeconds["relay"], r.CPUSeconds["host"], r.CPUSeconds["controller"], r.CPUSeconds["emulator"])
	if late := r.Lateness; late.Behind {
		d.line("warning: the emulator fell behind (p99 %.1f ms late, %d packets missed), which distorts the times; try a larger --scale",
			late.P99Ms, late.MissedPackets)
	}
	what, caveat := "sync", ""
	if r.GradientBytes == 0 {
		what = "streams"
	}
	if r.Unshaped != "" {
		caveat = " (unshaped)"
	}
	d.line("mean %s %.2f s, worst %.2f s, least %.2f s, floor %.2f s, %d of %d steps verified%s",
		what, r.MeanS, r.WorstS, r.MeanLeastS, r.MeanFloorS, r.VerifiedSteps, r.PlannedSteps, caveat)
}

func (d *display) clusters(r *Report) {
	var shares, times []string
	for _, c := range r.Clusters {
		shares, times = append(shares, percent(&c.Share)), append(times, fmt.Sprintf("%.2f", c.MeanS))
	}
	d.line("the %d clusters had %s of the links, and took %s s", len(r.Clusters), strings.Join(shares, ", "), strings.Join(times, ", "))
}

// linkTable shows the megabytes that each site sent to each other.
func linkTable(links []Link) string {
	var sites []string
	carried := map[sitePair]string{}
	for _, link := range links {
		carried[sitePair{link.From, link.To}] = fmt.Sprintf("%.1f", float64(link.Bytes)/1e6)
		for _, site := range []string{link.From, link.To} {
			if !slices.Contains(sites, site) {
				sites = append(sites, site)
			}
		}
	}
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintf(table, "MB from \\ to\t%s\t\n", strings.Join(sites, "\t"))
	for _, from := range sites {
		row := []string{from}
		for _, to := range sites {
			row = append(row, cmp.Or(carried[sitePair{from, to}], "-"))
		}
		fmt.Fprintf(table, "%s\t\n", strings.Join(row, "\t"))
	}
	table.Flush()
	return text.String()
}

func percent(share *float64) string {
	if share == nil {
		return "no measure"
	}
	return fmt.Sprintf("%.0f%%", 100**share)
}

func byteSize(bytes uint64) string {
	if bytes >= 1e9 {
		return fmt.Sprintf("%.2f GB", float64(bytes)/1e9)
	}
	return fmt.Sprintf("%.1f MB", float64(bytes)/1e6)
}

// some lists the first few names.
func some(names []string) string {
	const most = 3
	if len(names) <= most {
		return strings.Join(names, ", ")
	}
	return fmt.Sprintf("%s and %d more", strings.Join(names[:most], ", "), len(names)-most)
}
