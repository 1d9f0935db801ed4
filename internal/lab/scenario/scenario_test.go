package scenario

import (
	"encoding/json"
	"math"
	"slices"
	"strings"
	"testing"
)

const example = `{"name": "example", "period_s": 300,
"sites": [{"name": "a", "relays": 2, "hosts": 2, "wan_mbps": 900}, {"name": "b", "relays": 2, "hosts": 2}],
"links": [{"from": "a", "to": "b", "rtt_ms": 96, "loss_pct": 0.5, "mbps": [[0, 4000], [17.5, 1200]]}],
"job": {"bytes": 3000, "dtype": "f32", "rings": 4, "steps": 12, "compute_s": 22},
"streams": [{"from": "a", "to": "b", "count": 100, "bytes": 500}],
"faults": [{"step": 3, "after_s": 0.5, "do": "kill", "targets": ["relay/a/3"], "for_s": 10}]}`

func TestEmbeddedScenariosLoad(t *testing.T) {
	for _, name := range append(Names(), Default+".json") {
		if _, err := Load(name); err != nil {
			t.Error(err)
		}
	}
	if _, err := Load("nowhere"); err == nil || !strings.Contains(err.Error(), Default) {
		t.Errorf("got %v, want the list of embedded scenarios", err)
	}
}

func TestErrorsNameFileFieldAndFix(t *testing.T) {
	for _, c := range []struct{ old, new, want string }{
		{`"rtt_ms"`, `"rtt"`, "links[0].rtt: unknown field"},
		{`"rings": 4`, `"rings": "4"`, "line 4: job.rings"},
		{`"rings": 4,`, `"rings": 4`, "line 4"},
		{`"rings": 4`, `"rings": 0`, "job.rings"},
		{`"name": "b"`, `"name": "a"`, "sites[1].name"},
		{`"to": "b", "rtt`, `"to": "c", "rtt`, "links[0].to"},
		{`[17.5, 1200]`, `[17.5]`, "links[0].mbps[1]"},
		{`[17.5, 1200]`, `[0, 1200]`, "links[0].mbps[1]"},
		{`[17.5, 1200]`, `[301, 1200]`, "links[0].mbps[1]"},
		{`[17.5, 1200]`, `[17.5, null]`, "links[0].mbps[1]"},
		{`"rings": 4`, `"rings": null`, "job.rings: found null"},
		{`"rings": 4`, `"rings": 4, "rings": 2`, "line 4: rings: it is given twice"},
		{`"name": "b"`, `"name": "b", "wan_mbps": 0`, "sites[1].wan_mbps: it cannot be 0"},
		{`"f32"`, `"f64"`, "job.dtype"},
		{`"kill"`, `"maim"`, "faults[0].do"},
		{`"kill"`, `"loss"`, "faults[0].pct"},
		{`"kill"`, `"cut"`, "faults[0].targets[0]"},
		{`"kill"`, `"slow"`, "faults[0].mbps"},
		{`"kill"`, `"packets"`, "faults[0].pps"},
		{`"kill"`, `"steal", "pct": 100`, "faults[0].pct"},
		{`"rings": 4`, `"rings": 4, "without": ["c"]`, "job.without[0]"},
		{`"rings": 4`, `"rings": 4, "without": ["a", "b"]`, "job.without: it leaves"},
		{`"kill"`, `"starve"`, "faults[0].pct"},
		{`"kill"`, `"reorder", "pct": 1`, "faults[0].targets[0]"},
		{`"kill"`, `"kill", "size": 1300`, "faults[0].size"},
		{`"rtt_ms"`, `"jitter_ms": -1, "rtt_ms"`, "links[0].jitter_ms"},
		{`"rtt_ms"`, `"via": "haul", "rtt_ms"`, "links[0].via"},
		{`"rtt_ms"`, `"spray": true, "rtt_ms"`, "links[0].spray"},
		{`"rtt_ms"`, `"udp_mbps": 0, "rtt_ms"`, "links[0].udp_mbps"},
		{`"rtt_ms"`, `"route_mbps": [[[0, 1]]], "rtt_ms"`, "links[0].route_mbps: found 1"},
		{`"rtt_ms"`, `"route_mbps": [[[0, 1]], [[0, 1]], [[1, 1]], [[0, 1]]], "rtt_ms"`, "links[0].route_mbps[2][0]"},
		{`"streams"`, `"bottlenecks": [{"name": "haul", "mbps": [[0, 1]]}], "streams"`, "bottlenecks[0]: no link"},
		{`"streams"`, `"tenants": [{"from": "a", "to": "b", "tcp": "bbr", "flows": 1}], "streams"`, "tenants[0]: TCP needs"},
		{`relay/a/3`, `relay/a`, "faults[0].targets[0]"},
	} {
		_, err := Parse("x.json", []byte(strings.Replace(example, c.old, c.new, 1)))
		if err == nil || !strings.HasPrefix(err.Error(), "x.json: "+c.want) || !strings.Contains(err.Error(), "; ") {
			t.Errorf("with %s: got %v, want %s and a fix", c.new, err, c.want)
		}
	}
}

func TestScaleCopies(t *testing.T) {
	full, err := Parse("x.json", []byte(example))
	if err != nil {
		t.Fatal(err)
	}
	full.Faults = append(full.Faults, Fault{Do: Slow, Mbps: 100}, Fault{Do: MTU, Size: 1300})
	s := full.Scale(10)
	if s.Faults[1].Mbps != 10 || s.Faults[2].Size != 1300 || full.Faults[1].Mbps != 100 {
		t.Errorf("faults scaled to %+v", s.Faults)
	}
	if s.Job.Bytes != 300 || s.Streams[0].Bytes != 50 || s.Sites[0].WANMbps != 90 || s.Links[0].Mbps[1] != (Point{17.5, 120}) {
		t.Errorf("scaled to %+v", s)
	}
	if full.Links[0].Mbps[1].Mbps != 1200 || full.Sites[0].WANMbps != 900 || full.Streams[0].Bytes != 500 {
		t.Errorf("the original changed to %+v", full)
	}
}

func TestSizes(t *testing.T) {
	if got := Sizes(1103, 3, 1, 4); !slices.Equal(got, []int64{600, 300, 200}) {
		t.Errorf("got %v", got)
	}
}

func TestTrace(t *testing.T) {
	trace := Trace{{0, 100}, {4, 20}}
	for _, c := range []struct{ at, period, mbps, until float64 }{
		{-5, 10, 100, 4}, {0, 10, 100, 4}, {4, 10, 20, 10}, {23, 10, 100, 24}, {23, 0, 20, math.Inf(1)},
	} {
		if mbps, until := trace.At(c.at, c.period); mbps != c.mbps || until != c.until {
			t.Errorf("%+v: got %g until %g", c, mbps, until)
		}
	}
	if got := trace.Mean(3, 20, 10); got != 52 {
		t.Errorf("mean %g, want 52", got)
	}
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(example))
	f.Fuzz(func(t *testing.T, data []byte) {
		s, err := Parse("fuzz", data)
		if err != nil {
			return
		}
		again, err := json.Marshal(s)
		if err == nil {
			_, err = Parse("again", again)
		}
		if err != nil {
			t.Fatalf("a valid scenario did not survive being written: %v", err)
		}
	})
}
