package admin

import (
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"
)

func TestARebindingSiteReadsNothing(t *testing.T) {
	t.Setenv(NamesVariable, "watch.example, Other.example")
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	secret := http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { io.WriteString(w, "secret") })
	defer ServeOn(listener, "relay.internal:9400", secret)()
	client := http.Client{Transport: &http.Transport{DisableKeepAlives: true}}
	for host, want := range map[string]string{
		"127.0.0.1:9400": "secret", "[::1]:9400": "secret", "[::1]": "secret", "192.0.2.1": "secret", "LocalHost:1": "secret",
		"relay.internal:9400": "secret", "watch.example.": "secret", "other.example:80": "secret",
		"evil.example:9400": NamesVariable, "127.0.0.1.evil.example": NamesVariable, "localhost.evil.example": NamesVariable,
	} {
		request, _ := http.NewRequest(http.MethodGet, "http://"+listener.Addr().String(), nil)
		request.Host = host
		reply, err := client.Do(request)
		if err != nil {
			t.Fatal(err)
		}
		body, _ := io.ReadAll(reply.Body)
		reply.Body.Close()
		if !strings.Contains(string(body), want) {
			t.Errorf("Host %s: got %q, want %q", host, body, want)
		}
	}
}

func TestHistogramBucketsAreCumulative(t *testing.T) {
	var times Durations
	for _, d := range []time.Duration{time.Second, 1100 * time.Millisecond, time.Hour} {
		times.Add(d)
	}
	m := newMetrics("site", "a")
	m.Histogram("sync", "Help.", times)
	for _, line := range []string{
		"# TYPE braid_sync_seconds histogram",
		`braid_sync_seconds_bucket{site="a",le="0.8"} 0`,
		`braid_sync_seconds_bucket{site="a",le="1"} 1`,
		`braid_sync_seconds_bucket{site="a",le="1.25"} 2`,
		`braid_sync_seconds_bucket{site="a",le="+Inf"} 3`,
		`braid_sync_seconds_sum{site="a"} 3602.1`,
		`braid_sync_seconds_count{site="a"} 3`,
	} {
		if !strings.Contains(string(m.text()), line+"\n") {
			t.Errorf("no %s in:\n%s", line, m.text())
		}
	}
}
