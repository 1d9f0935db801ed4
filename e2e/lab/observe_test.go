//go:build e2e

package lab_test

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/braid-net/braid/internal/lab/scenario"
	"github.com/braid-net/braid/internal/lab/testbed"
	"github.com/braid-net/braid/internal/ops/watch"
)

var (
	metricName  = regexp.MustCompile(`braid_\w+`)
	legendLabel = regexp.MustCompile(`{{(\w+)}}`)
)

func need(t *testing.T, programs ...string) {
	t.Helper()
	for _, program := range programs {
		if _, err := exec.LookPath(program); err != nil {
			testbed.Lacks(t, program, " is not installed; make test-deps installs it")
		}
	}
}

func mustContain(t *testing.T, text string, words ...string) {
	t.Helper()
	for _, word := range words {
		if !strings.Contains(text, word) {
			t.Errorf("no %q in:\n%s", word, text)
		}
	}
}

// browse returns a command that prints a page as Chromium has drawn it.
func browse(t *testing.T, url string) []string {
	return []string{"chromium", "--headless", "--no-sandbox", "--no-proxy-server", "--disable-background-networking",
		"--user-data-dir=" + t.TempDir(), "--virtual-time-budget=2000", "--dump-dom", url}
}

func lintMetrics(t *testing.T, metrics string) {
	t.Helper()
	lint := exec.Command("promtool", "check", "metrics")
	lint.Stdin = strings.NewReader(metrics)
	if output, err := lint.CombinedOutput(); err != nil {
		t.Errorf("promtool check metrics: %v\n%s", err, output)
	}
}

func TestCommandsLookWithoutDisturbing(t *testing.T) {
	t.Parallel()
	l := startLoaded(t)
	succeeds := func(args ...string) string {
		t.Helper()
		return l.do(t, "exec", append([]string{"a", "--", binary}, args...)...)
	}
	l.awaitHealth()
	l.operate("cert", "issue", "operator-a-0", "--dir", l.first.Dir)
	mustContain(t, succeeds("status", "--config", filepath.Join(l.first.Dir, "operator-a-0", "node.yaml")), "controller: live", "2/2")
	// The rest use the file of a host that is at work.
	mustContain(t, succeeds("paths", "a", "b"), "a > b")
	mustContain(t, succeeds("ping", "b", "--via", "c"), "a > c > b", " ms")
	mustContain(t, succeeds("doctor"), "2 of 2 relays answer")

	l.do(t, "fault", "cut", "link/a/b")
	l.awaitProblem("link a ↔ b is down")
	output, err := l.braidOn("a", "status", "--json")
	var snap watch.Snapshot
	if err == nil || json.NewDecoder(strings.NewReader(output)).Decode(&snap) != nil || len(snap.Problems) == 0 {
		t.Errorf("status with a link cut: %v\n%s", err, output)
	}
	mustContain(t, succeeds("ping", "b", "--json"), `["a","c","b"]`, "rtt_ms")
	mustContain(t, succeeds("paths", "a", "b"), "a > c > b")
	output, err = l.braidOn("relay/a/0", "doctor")
	if err != nil {
		t.Error("doctor failed a relay that works through another site")
	}
	mustContain(t, output, "0 of 2 relays answer", "firewall")
	second := l.do(t, "fault", "cut", "link/a/c")
	if _, err := l.braidOn("relay/a/0", "doctor"); err == nil {
		t.Error("doctor passed a relay that cannot reach any other site")
	}
	l.do(t, "undo", second)
	l.finish()
}

func TestThePageNamesEachFault(t *testing.T) {
	t.Parallel()
	need(t, "chromium")
	l := startLoaded(t)
	var named []string
	for _, c := range []struct{ fault, says string }{
		{"kill relay/b/0", "relay b/0 is down"},
		{"pause relay/a/0", "relay a/0 is down"},
		{"isolate relay/c/1", "relay c/1 is down"},
		{"cut link/b/c", "link b ↔ c is down"},
		{"corrupt link/a/b --pct 1", "link a → b corrupts packets"},
		{"duplicate link/b/c --pct 5", "link b → c duplicates packets"},
		{"reorder link/c/a --pct 10", "link c → a reorders packets"},
		{"kill controller", "the controller is absent"},
		{"pause host/c/0", "host c/0 is silent"},
		{"kill relay/b/*", "b is unreachable"},
	} {
		fault := l.do(t, "fault", strings.Fields(c.fault)...)
		l.awaitProblem(c.says)
		l.do(t, "undo", fault)
		l.awaitHealth()
		named = append(named, c.says)
	}
	l.awaitSteps(1)
	eventually(t, "a step is explained", func() bool { return l.state().Why != nil })
	browser := browse(t, l.page)
	page, err := exec.Command(browser[0], browser[1:]...).Output()
	if err != nil {
		t.Fatal(err)
	}
	// The trees are drawn last, so no part failed.
	mustContain(t, string(page), append(named, "held back by", "Hosts that held their results, over time", " ms · ", "The best ring is")...)
	l.finish("relay/b/0", "relay/b/1", "controller")
}

func TestPrometheusScrapesEveryRole(t *testing.T) {
	t.Parallel()
	need(t, "prometheus", "promtool")
	rules, err := filepath.Abs("../../deploy/prometheus/alerts.yml")
	if err != nil {
		t.Fatal(err)
	}
	if output, err := exec.Command("promtool", "test", "rules", strings.TrimSuffix(rules, ".yml")+"_test.yml").CombinedOutput(); err != nil {
		t.Errorf("promtool test rules: %v\n%s", err, output)
	}
	l := startLoaded(t, "--compute", "1")
	var targets []string
	var all strings.Builder
	for _, node := range l.first.Nodes {
		targets = append(targets, node.Admin)
		mustContain(t, l.get(node.Name, "/livez")+l.get(node.Name, "/readyz")+l.get(node.Name, "/debug/pprof/heap"), "alive\n200ready\n", "404")
	}
	mustContain(t, l.get("controller", "/"), "<title>Braid</title>")
	eventually(t, "a host has counted a step", func() bool { return l.metric("host/b/1", "braid_job_steps_total") > 0 })
	for _, node := range []string{"relay/a/0", "host/b/1", "controller"} {
		metrics := strings.TrimSuffix(l.get(node, "/metrics"), "200")
		all.WriteString(metrics)
		lintMetrics(t, metrics)
	}
	text, err := os.ReadFile(rules)
	if err != nil {
		t.Fatal(err)
	}
	all.WriteString("braid_diagnosis") // which has no sample while all is well; awaitNamed sees it
	mustContain(t, all.String(), metricName.FindAllString(string(text), -1)...)

	dir := t.TempDir()
	settings := fmt.Sprintf(`{global: {scrape_interval: 2s, evaluation_interval: 1s}, rule_files: [%q],
		scrape_configs: [{job_name: braid, static_configs: [{targets: ["%s"]}]}]}`, rules, strings.Join(targets, `", "`))
	if err := os.WriteFile(filepath.Join(dir, "prometheus.yml"), []byte(settings), 0o644); err != nil {
		t.Fatal(err)
	}
	l.background("a", "prometheus", "--config.file="+filepath.Join(dir, "prometheus.yml"),
		"--storage.tsdb.path="+filepath.Join(dir, "data"), "--web.listen-address=127.0.0.1:9090")
	l.awaitQuery("sum(braid_ready)", fmt.Sprint(len(targets)))
	l.awaitQuery("sum(braid_link_up)", "6")

	relay := l.do(t, "fault", "kill", "relay/c/1") // so that there is a diagnosis to draw
	for _, query := range dashboardQueries(t) {
		l.awaitQuery(query, `[0-9.e+-]+`) // which NaN is not
	}
	l.do(t, "undo", relay)

	l.do(t, "fault", "kill", "controller")
	l.awaitQuery(`count(ALERTS{alertname="BraidNoController"})`, "3")
	mustContain(t, l.get("relay/b/0", "/readyz"), "ready\nwarning: no controller", "200")
	l.finish("controller", "relay/c/1")
}

// awaitQuery waits until the Prometheus at site a answers with a value that matches a pattern.
func (l *loaded) awaitQuery(query, value string) {
	l.t.Helper()
	answer := regexp.MustCompile("=> " + value + " @")
	eventually(l.t, query+" is "+value, func() bool {
		output, _ := l.try("exec", "a", "--", "promtool", "query", "instant", "http://127.0.0.1:9090", query)
		return answer.MatchString(output)
	})
}

// dashboardQueries returns every query of the Grafana dashboard, as Grafana would send it.
// Each is kept to the series that have the labels which its legend shows.
func dashboardQueries(t *testing.T) (queries []string) {
	t.Helper()
	var dashboard struct {
		Panels []struct {
			Targets []struct{ Expr, LegendFormat string }
		}
	}
	text, err := os.ReadFile("../../deploy/prometheus/dashboard.json")
	if err == nil {
		err = json.Unmarshal(text, &dashboard)
	}
	if err != nil || len(dashboard.Panels) == 0 {
		t.Fatalf("the dashboard has no panels: %v", err)
	}
	variables := strings.NewReplacer("$__rate_interval", "1m", "$__range", "1h")
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			query := variables.Replace(target.Expr)
			for _, label := range legendLabel.FindAllStringSubmatch(target.LegendFormat, -1) {
				query = fmt.Sprintf("(%s) unless on (%s) vector(0)", query, label[1])
			}
			queries = append(queries, query)
		}
	}
	return queries
}

func TestASharedLinkIsShownWithItsShare(t *testing.T) {
	t.Parallel()
	sc := triangle()
	sc.Job.Bytes *= 10
	for i := range sc.Links {
		sc.Links[i].Mbps, sc.Links[i].LossPct, sc.Links[i].QueueMs = scenario.Trace{{Mbps: 60}}, 0, new(100.0)
	}
	sc.Tenants = []scenario.Tenant{{From: "a", To: "b", TCP: scenario.Cubic, Flows: 4}}
	l := startLoadedOn(t, sc, "--paths", "direct")
	const link = `.*from="a",to="b"`
	eventually(t, "the page shows the link as shared", func() bool {
		return slices.ContainsFunc(l.state().Links, func(k watch.Link) bool { return k.From == "a" && k.To == "b" && k.Shared && k.Share < 1 })
	})
	eventually(t, "the metrics do", func() bool {
		return l.metric("controller", "braid_link_shared"+link) == 1 && l.metric("controller", "braid_link_share_ratio"+link) < 1
	})
	for _, command := range [][]string{{"status"}, {"paths", "a", "b"}} {
		eventually(t, "braid "+command[0]+" does", func() bool {
			output, _ := l.braidOn("a", command...)
			return strings.Contains(output, "% ours")
		})
	}
	l.finish()
}
