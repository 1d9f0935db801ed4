//go:build e2e

package lab_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"html"
	"math"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/lab/scenario"
	"github.com/braid-net/braid/internal/lab/testbed"
)

// class is a lab whose hosts keep step logs, and run the client of pupil_test.go.
type class struct {
	*loaded
	dir   string
	hosts []string
}

func startClass(t *testing.T) *class {
	t.Helper()
	sc := triangle()
	for i := range sc.Links {
		sc.Links[i].RTTMs, sc.Links[i].LossPct, sc.Links[i].Mbps = 1, 0.1, scenario.Trace{{Mbps: 200}}
	}
	c := &class{loaded: &loaded{t: t, running: start(t, "is ready", append([]string{"up"}, flagsFor(t, sc)...)...)}, dir: t.TempDir()}
	c.first = c.describe(t)
	if c.first.Unshaped != "" {
		testbed.Lacks(t, "nodes have no machines of their own: ", c.first.Unshaped)
	}
	for _, node := range c.first.Nodes {
		if strings.HasPrefix(node.Name, "host/") {
			c.hosts = append(c.hosts, node.Name)
			settings, err := os.ReadFile(node.Config)
			c.must(err)
			c.must(os.WriteFile(node.Config, fmt.Appendf(settings, "step_log: %s\n", c.file(node.Name, "log")), 0o644))
		}
	}
	return c
}

func (c *class) must(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

func (c *class) file(host, kind string) string {
	return filepath.Join(c.dir, strings.ReplaceAll(host, "/", "-")+"."+kind)
}

func (c *class) teach(host string, l lesson) {
	text, _ := json.Marshal(l)
	output, err := os.Create(c.file(host, "told"))
	c.must(err)
	defer output.Close()
	self, err := os.Executable()
	c.must(err)
	cmd := braidLab("exec", "--lab", c.name, host, "--", self)
	cmd.Env, cmd.Stdout = append(os.Environ(), lessonVariable+"="+string(text)), output
	c.must(cmd.Start())
	c.t.Cleanup(func() {
		_ = cmd.Process.Signal(syscall.SIGTERM)
		_ = cmd.Wait()
	})
}

// wholeLines returns those of what a host has logged, or has been told.
func wholeLines[Step any](c *class, host, kind string) (steps []Step) {
	text, _ := os.ReadFile(c.file(host, kind))
	for line := range bytes.Lines(text[:bytes.LastIndexByte(text, '\n')+1]) {
		var step Step
		c.must(json.Unmarshal(line, &step))
		steps = append(steps, step)
	}
	return steps
}

func (c *class) steps(host, kind string) []told {
	steps := wholeLines[told](c, host, kind)
	for i := range steps {
		if steps[i].Outcome != "committed" { // an operation that comes after the abort is never begun
			steps[i].Input = 0
		}
	}
	return steps
}

// awaitCommits waits until a host has counted so many, and judges the last thousand. Their mean pace
// is the machine's, so it fails only if they stall, at once or by turns, or if none of the later half was quick.
func (c *class) awaitCommits(host string, goal float64) {
	c.t.Helper()
	const stall, pause, quick = 20 * time.Second, 2 * time.Second, 0.06
	for done, since := 0.0, time.Now(); done < goal; time.Sleep(200 * time.Millisecond) {
		asked := time.Now()
		if n := c.metric(host, "braid_job_sync_seconds_count"); n > done {
			done, since = n, time.Now()
		} else if asked.Sub(since) > stall {
			c.t.Fatalf("%s has stalled after %v commits of %v", host, done, goal)
		}
	}
	type timed struct {
		Time    time.Time `json:"time"`
		Outcome string    `json:"outcome"`
		Took    float64   `json:"took_s"`
	}
	steps := slices.DeleteFunc(wholeLines[timed](c, host, "log"), func(s timed) bool { return s.Outcome != "committed" })
	var paused time.Duration
	for i := max(int(goal)-1000, 1); i < len(steps); i++ {
		if gap := steps[i].Time.Sub(steps[i-1].Time); gap > pause {
			paused += gap
		}
	}
	if paused > stall {
		c.t.Errorf("on its way to %v commits, %s has paused for %v in all", goal, host, paused)
	}
	if !slices.ContainsFunc(steps[max(len(steps)-500, 0):], func(s timed) bool { return s.Took < quick }) {
		c.t.Errorf("of its first %v commits, %s took over %v s for each of the last 500", goal, host, quick)
	}
}

func TestCountersAndLogsEqualWhatClientsSaw(t *testing.T) {
	t.Parallel()
	const commits = 2000
	c := startClass(t)
	await := func(what, host, metric string, least float64) {
		t.Helper()
		eventually(t, what, func() bool { return c.metric(host, metric) >= least })
	}
	for _, host := range c.hosts {
		c.teach(host, lesson{"run", commits})
	}
	eventually(t, "the run has begun", func() bool { return len(c.steps("host/c/1", "told")) > 0 })
	isolation := c.do(t, "fault", "isolate", "relay/c/*")
	controller := c.do(t, "fault", "kill", "controller")
	await("c is in doubt", "host/c/1", "braid_job_doubts_total", 1)
	await("the others have given up a step", "host/a/0", `braid_job_steps_total.*cause="(?:silent|late)"`, 1)
	c.do(t, "undo", controller)
	c.do(t, "undo", isolation)
	c.awaitCommits("host/a/0", commits/2)
	c.do(t, "fault", "kill", "relay/b/0", "controller")
	c.awaitCommits("host/a/0", commits)

	for _, host := range c.hosts {
		eventually(t, host+" has written its last step twice", func() bool {
			return !slices.ContainsFunc([]string{"told", "log"}, func(kind string) bool {
				steps := c.steps(host, kind)
				return steps[len(steps)-1].Label != fmt.Sprint(commits-1) || steps[len(steps)-1].Outcome != "committed"
			})
		})
		seen := c.steps(host, "told")
		if logged := c.steps(host, "log"); !slices.Equal(logged, seen) {
			t.Errorf("%s logged %d steps, which are not the %d that it was told of", host, len(logged), len(seen))
		}
		want := map[string]float64{"braid_job_steps_total": float64(len(seen)), "braid_host_steps_total": float64(len(seen)),
			"braid_job_sync_seconds_count": commits, "braid_host_step_log_dropped_total": 0, "braid_job_doubts_total": 0}
		for _, step := range seen {
			want[fmt.Sprintf(`braid_job_steps_total.*job_name="run",outcome=%q,cause=%q`, step.Outcome, step.Cause)]++
			want["braid_job_input_bytes_total"] += float64(step.Input)
			if step.Doubted {
				want["braid_job_doubts_total"]++
			}
		}
		for metric, value := range want {
			if got := c.metric(host, metric); got != value {
				t.Errorf("%s: %s is %v, and its client saw %v", host, metric, got, value)
			}
		}
		t.Log(host, want)
	}
}

func TestAJobIsShownWithWhatItWaitsForAndItsNameStaysText(t *testing.T) {
	t.Parallel()
	need(t, "chromium", "promtool")
	const (
		name  = "<img src=x id=planted>\"} 1\n\x1b[2J\t\u202e\\n 訓練"
		shown = `<img src=x id=planted>"} 1\n\x1b[2J\t\u202e\\n 訓練`
	)
	c := startClass(t)
	var status string
	awaitStatus := func(pattern string) {
		t.Helper()
		eventually(t, "braid status says "+pattern, func() bool {
			status, _ = c.braidOn("b", "status")
			return regexp.MustCompile(regexp.QuoteMeta(shown) + pattern).MatchString(status)
		})
	}
	for _, host := range c.hosts[1:] {
		c.teach(host, lesson{name, 6})
	}
	awaitStatus(` +a, b, c +0 +0 +joining for \d+ s, waits for a: `)
	c.teach(c.hosts[0], lesson{name, 5})
	awaitStatus(` +\d+ +aborted: late .* s +a\n`)
	c.do(t, "fault", "isolate", "host/a/0", "host/a/1") // so another site must report the job
	awaitStatus(` +a, b, c +5 +\d+ +syncing for \d+ s, waits for a: host 0 cannot be heard`)
	if strings.ContainsAny(status, "\x1b\t\u202e") {
		t.Errorf("braid status printed %q", status)
	}

	eventually(t, "that report has reached the controller's site too", func() bool {
		return strings.Contains(c.get("controller", "/state.json"), `"reason":"host 0 cannot be heard`)
	})
	page := c.do(t, "exec", append([]string{"controller", "--"}, browse(t, "http://"+c.node("controller").Admin)...)...)
	mustContain(t, page, strings.ReplaceAll(html.EscapeString(shown), "&#34;", `"`), ">a, b, c</td>", ">5</td>", "waits for <b", "aborted: late", "The best ring is")
	if strings.Contains(regexp.MustCompile(`title="[^"]*"`).ReplaceAllString(page, ""), "<img") {
		t.Errorf("the name has become an element:\n%s", page)
	}

	metrics := strings.TrimSuffix(c.get("host/b/0", "/metrics"), "200")
	mustContain(t, metrics, fmt.Sprintf(`job_name=%q,outcome="committed",cause=""} 5`, shown))
	lintMetrics(t, metrics)
	var line struct{ Job string }
	text, _ := os.ReadFile(c.file("host/b/0", "log"))
	if err := json.NewDecoder(bytes.NewReader(text)).Decode(&line); err != nil || line.Job != shown {
		t.Errorf("the log has %q: %v", line.Job, err)
	}
}

func TestACapturedNetworkIsTheTrueOneAndCanBeReplayed(t *testing.T) {
	t.Parallel()
	truth := triangle()
	truth.Job.Bytes *= 4
	truth.Links = slices.DeleteFunc(truth.Links, func(l scenario.Link) bool { return l.From != "b" && l.To != "b" })
	for i := range truth.Links {
		l := &truth.Links[i]
		if l.From == "c" || l.To == "c" {
			l.RTTMs, l.Mbps = 120, scenario.Trace{{Mbps: 12}}
		}
	}
	l := startLoadedOn(t, truth)
	output, err := braidLab("exec", "--lab", l.name, "c", "--", binary, "lab", "capture", "--for", "3s").Output()
	var captured scenario.Scenario
	if err != nil || json.Unmarshal(output, &captured) != nil {
		t.Fatalf("%v: %s", err, output)
	}
	t.Logf("%s", output)
	l.end()
	near := func(got, want float64) bool { return math.Abs(got/want-1) < 0.3 }
	if !slices.Equal(captured.Sites, truth.Sites) || len(captured.Links) != len(truth.Links) || !near(float64(captured.Job.Bytes), float64(truth.Job.Bytes)) {
		t.Fatal("those are not the sites, the links and the job")
	}
	for i, want := range truth.Links {
		got := captured.Links[i]
		if got.From != want.From || got.To != want.To || !near(got.RTTMs, want.RTTMs) || !near(got.Mbps.Peak(), want.Mbps.Peak()) {
			t.Errorf("%+v was captured as %+v", want, got)
		}
	}
	file := filepath.Join(t.TempDir(), "captured.json")
	if err := os.WriteFile(file, output, 0o644); err != nil {
		t.Fatal(err)
	}
	verify(t, "--scenario", file, "--scale", "1", "--steps", "2", "--compute", "0")
}
