package config

import (
	"cmp"
	"os"
	"reflect"
	"strings"
	"testing"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/sys/pki"
)

const twoSites = `name: test
controller: {site: east, admin: "127.0.0.1:9401"}
sites:
  - name: east
    hosts: 2
    relays:
      - {addr: "192.0.2.1:7400", admin: "127.0.0.1:9400"}
      - {addr: "192.0.2.1:7401", lan: "10.0.0.2:7500"}
  - name: west
    hosts: 1
    relays:
      - {id: 5, addr: "192.0.2.5:7400"}
      - {id: 0, addr: "192.0.2.6:7400"}
caps: [{from: east, to: west, mbps: 100}]
`

// must is for steps that fail only if the test itself is broken.
func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func wantError(t *testing.T, err error, texts ...string) {
	t.Helper()
	for _, text := range texts {
		if err == nil || !strings.Contains(err.Error(), text) {
			t.Errorf("got error %v, want one with %q", err, text)
		}
	}
}

func testCluster() *Cluster { return must(parseCluster("cluster.yaml", []byte(twoSites))) }

func TestDefaults(t *testing.T) {
	c := testCluster()
	if c.Lanes != LanesUDP || c.Paths != PathsMulti || c.LaneMbps != DefaultLaneMbps {
		t.Errorf("got %+v", c)
	}
	want := []Relay{
		{0, "192.0.2.1:7400", "192.0.2.1:7400", ":7400", "127.0.0.1:9400"},
		{1, "192.0.2.1:7401", "10.0.0.2:7500", ":7500", ""},
	}
	if !reflect.DeepEqual(c.Sites[0].Relays, want) {
		t.Errorf("got relays %+v, want %+v", c.Sites[0].Relays, want)
	}
	if west := c.Sites[1].Relays; west[0].ID != 5 || west[1].ID != 0 {
		t.Errorf("given ids were not kept: %+v", west)
	}
}

func TestExampleIsValid(t *testing.T) {
	_, err := LoadCluster("../../../examples/cluster.yaml")
	check(t, err)
}

func TestErrorsNameFileFieldAndFix(t *testing.T) {
	for _, test := range []struct{ old, new, field, fix string }{
		{twoSites, "", "empty", "example"},
		{twoSites, "name: test", "sites:", "list 1 to 32"},
		{"caps:", "---\ncaps:", "more than one document", "remove"},
		{"name: test", "name: a: b", "mapping values", "correct the syntax"},
		{"name: test", "nmae: test", "line 1: nmae", "name, sites, controller"},
		{"hosts: 2", "host: 2", "line 5: sites[0].host", "name, relays, hosts"},
		{"lan:", "local:", "line 8: sites[0].relays[1].local", "id, addr, lan"},
		{"hosts: 2", "hosts: two", `line 5: sites[0].hosts: "two"`, "a whole number"},
		{"hosts: 2", "hosts: -1", "sites[0].hosts", "0 to 4096"},
		{"name: west", "name: ../west", "sites[1].name", "letters, digits"},
		{"name: west", "name: east", "sites[1].name", "rename"},
		{"caps:", "  - name: bare\ncaps:", "sites[2].relays", "add at least one"},
		{"id: 5", "id: 0", "sites[1].relays[1].id", "its own id"},
		{"id: 5", "id: 256", "sites[1].relays[0].id", "0 to 255"},
		{"192.0.2.5:7400", "192.0.2.5", "sites[1].relays[0].addr", "HOST:PORT"},
		{"192.0.2.5:7400", "0.0.0.0:7400", "sites[1].relays[0].addr", "other nodes reach"},
		{"192.0.2.5:7400", "192.0.2.1:7400", "belongs to relay-east-0", "its own address"},
		{"10.0.0.2:7500", "10.0.0.2:75000", "sites[0].relays[1].lan", "HOST:PORT"},
		{"127.0.0.1:9400", "9400", "sites[0].relays[0].admin", ":PORT"},
		{"site: east", "site: north", "controller.site", "east, west"},
		{"caps:", "lanes: quic\ncaps:", "lanes:", "udp or tcp"},
		{"caps:", "paths: all\ncaps:", "paths:", "multi or direct"},
		{"caps:", "lane_mbps: .nan\ncaps:", "lane_mbps:", "above 0"},
		{"to: west", "to: east", "caps[0].to", "two different sites"},
		{"mbps: 100", "share: 0.71", "caps[0].share", "0 (only what is spare) to 0.7"},
		{"mbps: 100", "share: -0.1", "caps[0].share", "out of range"},
		{"mbps: 100", "share: .nan", "caps[0].share", "out of range"},
		{"mbps: 100", "mbps: -1, share: 0.5", "caps[0].mbps", "above 0"},
		{"mbps: 100", "mbps: 0", "caps[0].mbps", "above 0"},
		{"mbps: 100", "mbps: 0, share: 0.3", "line 14: caps[0].mbps", "above 0"},
		{"mbps: 100", "mbps: , share: 0.3", "line 14: caps[0].mbps", "it is empty"},
		{"mbps: 100", "mbps: 100, share: ~", "line 14: caps[0].share", "it is empty"},
		{"mbps: 100", "mbps: 1,000", "line 14: caps[0].000", "unknown field"},
		{"mbps: 100", "mbps: 1G", "line 14: caps[0].mbps", "give a number"},
		{"caps:", "lane_mbps: 0\ncaps:", "line 14: lane_mbps", "above 0"},
		{"caps:", "paths: # direct\ncaps:", "line 14: paths", "it is empty"},
		{"caps:", "lanes: ''\ncaps:", "line 14: lanes", "it is empty"},
		{"caps:", "name: again\ncaps:", "line 14", "already defined at line 1"},
		{"hosts: 2", "hosts: 2.5", "line 5: sites[0].hosts", "a whole number"},
		{"hosts: 2", "hosts: 1e99", "line 5: sites[0].hosts", "a whole number"},
		{"hosts: 2", "hosts: 'null'", "line 5: sites[0].hosts", "a whole number"},
		{"hosts: 2", "hosts:", "line 5: sites[0].hosts", "it is empty"},
		{"id: 5", "id: 5.9", "line 12: sites[1].relays[0].id", "a whole number"},
		{"id: 5", "id: null", "line 12: sites[1].relays[0].id", "it is empty"},
		{"id: 5", "id: 5, listen: ''", "line 12: sites[1].relays[0].listen", "it is empty"},
		{"id: 5", "id: 5, listen: ':0'", "line 12: sites[1].relays[0].listen", "any free port"},
		{"192.0.2.5", "192.0.2.5/24", "line 12: sites[1].relays[0].addr", "neither a name nor"},
		{"192.0.2.5", " 192.0.2.5", "line 12: sites[1].relays[0].addr", "neither a name nor"},
		{"192.0.2.5", "$WEST", "line 12: sites[1].relays[0].addr", "neither a name nor"},
		{"192.0.2.5", "192.0.2.300", "line 12: sites[1].relays[0].addr", "0 to 255"},
		{"192.0.2.5", "192.0.2.010", "line 12: sites[1].relays[0].addr", "no leading zeros"},
		{"10.0.0.2", "10.0.2", "line 8: sites[0].relays[1].lan", "four numbers"},
		{"    hosts: 2", "\thosts: 2", "line 5", "no tabs"},
		{"name: test", "name:\u00a0test", "line 1", "non-breaking"},
		{twoSites, "- name: test", "line 1", "give fields"},
		{twoSites, "&loop {<<: *loop}", "contains itself", "correct"},
		{"100}", "100}, {from: east, to: west, mbps: 5}", "caps[1]", "keep one"},
	} {
		_, err := parseCluster("my.yaml", []byte(strings.Replace(twoSites, test.old, test.new, 1)))
		wantError(t, err, "my.yaml: ", test.field, test.fix)
	}
}

func TestWhatIsPlainIsReadAsItWasMeant(t *testing.T) {
	for _, test := range []struct{ old, typed, clean string }{
		{"id: 5", "id: 010", "id: 10"},
		{"id: 5", "id: 009", "id: 9"},
		{"id: 5", "id: 0x10", "id: 16"},
		{"hosts: 2", "hosts: 016", "hosts: 16"},
		{"hosts: 2", `hosts: "4"`, "hosts: 4"},
		{"hosts: 2", "hosts: 4.0", "hosts: 4"},
		{"hosts: 2", "hosts: 1e2", "hosts: 100"},
		{"mbps: 100", "mbps: 0100", "mbps: 100"},
		{"mbps: 100", "mbps: 1_000", "mbps: 1000"},
		{"mbps: 100", "mbps: '2.5', share: .5", "mbps: 2.5, share: 0.5"},
		{"name: test", "name: 010", "name: '010'"},
		{"name: test", "\ufeff---\n# heading\n---\nname: no", "name: 'no'"},
		{"100}]\n", "100}]\n---\n# the end\n", "100}]\n"},
		{"100}]\n", "100}]\r\n...\r\n", "100}]\n"},
		{"caps:", "caps: #", "#"},
		{"controller:", "controller: #", "#"},
		{`admin: "127.0.0.1:9400"`, "admin: ", ""},
		{"relays:\n", "relays:\n      - # gone\n", "relays:\n"},
		{"id: 5", "<<: [{id: 010}, {id: 3, admin: ':1', addr: 'x:1'}]", "id: 10, admin: ':1'"},
		{"name: west\n    hosts: 1", "name: west\n    id: &n 012\n    hosts: *n", "name: west\n    id: 12\n    hosts: 12"},
	} {
		got, err := parseCluster("typed", []byte(strings.Replace(twoSites, test.old, test.typed, 1)))
		if err != nil {
			t.Errorf("%q: %v", test.typed, err)
			continue
		}
		if want := must(parseCluster("clean", []byte(strings.Replace(twoSites, test.old, test.clean, 1)))); string(encodeYAML("", got)) != string(encodeYAML("", want)) {
			t.Errorf("%q gives %+v, want %+v", test.typed, got, want)
		}
	}
}

// FuzzCluster checks that whatever is accepted reaches the nodes unchanged.
func FuzzCluster(f *testing.F) {
	f.Add([]byte(twoSites))
	f.Add(must(os.ReadFile("../../../examples/cluster.yaml")))
	f.Add([]byte("name: a\nsites: [~, {name: b, relays: [~, &r {addr: 'c:1'}, {<<: *r, addr: 'd:1'}]}]\ncaps: []"))
	f.Fuzz(func(t *testing.T, data []byte) {
		c, err := parseCluster("fuzz", data)
		if err != nil {
			return
		}
		back, err := parseCluster("copy", encodeYAML("copy", c))
		check(t, err)
		if len(c.Caps) == 0 {
			c.Caps = nil
		}
		c.padded = nil
		if !reflect.DeepEqual(c, back) {
			t.Errorf("wrote %+v, read %+v", c, back)
		}
	})
}

func FuzzNode(f *testing.F) {
	f.Add([]byte("role: relay\nsite: east\nid: 1\nlisten: ':7400'\nadmin: '[::1]:9400'"))
	f.Fuzz(func(t *testing.T, data []byte) {
		if settings, err := parseNode(data); err == nil && strings.ContainsAny(folderName(settings.identity()), "/.") {
			t.Errorf("%+v could name a folder outside the directory", settings)
		}
	})
}

func TestSitesKeepTheirIDsThroughEveryEdition(t *testing.T) {
	dir := t.TempDir()
	for _, edition := range []struct {
		listed, want string // want has a dash for each gap
		revision     uint32
	}{
		{"abc", "abc", 1},
		{"cab", "abc", 1},
		{"ca", "a-c", 2},
		{"dca", "a-cd", 3},
		{"a", "a", 4},
		{"eba", "ab--e", 5},
	} {
		c := &Cluster{Name: "test"}
		for _, name := range edition.listed {
			c.Sites = append(c.Sites, Site{Name: string(name), Relays: []Relay{{Addr: string(name) + ":1"}}})
		}
		check(t, Init(c, dir))
		published := must(LoadNode(NodeFile(dir, pki.Identity{Role: pki.Relay, Site: "a"}))).Cluster
		got, numbering := "", published.Numbering()
		for _, name := range numbering[:published.Width()] {
			got += cmp.Or(name, "-")
		}
		if got != edition.want || published.Revision != edition.revision {
			t.Errorf("%s was published as %s, revision %d; want %+v", edition.listed, got, published.Revision, edition)
		}
	}
	renumbered := &Cluster{Name: "test", Sites: []Site{{ID: new(9), Name: "a", Relays: []Relay{{Addr: "a:1"}}}}}
	wantError(t, Init(renumbered, dir), "always been site 0")
}

func TestANewAuthorityKeepsTheRevisionOfTheFileThatItIsGiven(t *testing.T) {
	old, fresh := t.TempDir(), t.TempDir()
	for hosts := range 3 {
		check(t, Init(&Cluster{Name: "test", Sites: []Site{{Name: "a", Hosts: 1 + hosts, Relays: []Relay{{Addr: "a:1"}}}}}, old))
	}
	check(t, Init(must(LoadCluster(old+"/ca/cluster.yaml")), fresh))
	if got := must(LoadNode(NodeFile(fresh, pki.Identity{Role: pki.Relay, Site: "a"}))).Cluster.Revision; got != 3 {
		t.Errorf("revision 3 has become %d, so founders would wait for a file that no node has", got)
	}
}

func TestAShareBecomesTheLinksPolicy(t *testing.T) {
	for setting, want := range map[string]mesh.Policy{
		"mbps: 8":             {Cap: 1e6},
		"share: 0.3":          {Share: 0.3},
		"share: 0":            {Share: mesh.SpareShare},
		"mbps: 8, share: 0.7": {Cap: 1e6, Share: 0.7},
	} {
		c := must(parseCluster("cluster.yaml", []byte(strings.Replace(twoSites, "mbps: 100", setting, 1))))
		if got, back := c.PoliciesFrom(0)[1], c.PoliciesFrom(1)[0]; got != want || back != (mesh.Policy{}) {
			t.Errorf("%s gives %+v, and the other way %+v", setting, got, back)
		}
	}
}
