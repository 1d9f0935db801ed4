package config

import (
	"bytes"
	"errors"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/braid-net/braid/internal/sys/pki"
)

// damages are what a copy that went wrong can leave of a file.
var damages = map[string]func(path string) error{
	"empty":    func(path string) error { return os.Truncate(path, 0) },
	"cut":      func(path string) error { return os.Truncate(path, must(os.Stat(path)).Size()/2) },
	"zeroed":   func(path string) error { return os.WriteFile(path, make([]byte, must(os.Stat(path)).Size()), 0) },
	"a folder": func(path string) error { return errors.Join(os.Remove(path), os.Mkdir(path, folderMode)) },
	"dangling": func(path string) error { return errors.Join(os.Remove(path), os.Symlink("nowhere", path)) },
}

func TestADamagedFileThatMayHoldNewsIsNamed(t *testing.T) {
	for how, damage := range damages {
		for _, name := range []string{certificateName, clusterName, revocationsName} {
			t.Run(how+" "+name, func(t *testing.T) {
				s := testStore(t)
				path := s.nodePath(eastHost, name)
				check(t, damage(path))
				_, err := OpenStore(s.dir)
				wantError(t, err, path, "delete it")
				wantError(t, Init(testCluster(), s.dir), path)

				check(t, os.Remove(path))
				s = must(OpenStore(s.dir))
				if name == certificateName {
					check(t, s.Issue(eastHost, pki.DefaultLifetime))
				}
				check(t, s.Publish())
				must(LoadNode(NodeFile(s.dir, eastHost)))
			})
		}
	}
}

func TestAFolderThatArrivesInPartTellsItsNewsOrIsNamed(t *testing.T) {
	s, grown, added := testStore(t), testCluster(), pki.Identity{Role: pki.Host, Site: "east", ID: 2}
	restore, leaked := backUp(t, s, s.dir), presented(s, eastRelay).PeerCertificates[0]
	grown.Sites[0].Hosts++
	check(t, errors.Join(s.Revoke(eastRelay), Init(grown, s.dir)))
	newest, machines, hows := must(OpenStore(s.dir)), t.TempDir(), slices.Sorted(maps.Keys(damages))
	check(t, os.CopyFS(machines, os.DirFS(s.dir)))
	for seed := range uint64(60) {
		restore()
		r := rand.New(rand.NewPCG(seed, 0))
		id := []pki.Identity{eastHost, added, {Role: pki.Controller, Site: "east"}}[r.IntN(3)]
		folder, harmed := s.nodePath(id, ""), false
		check(t, errors.Join(os.RemoveAll(folder), os.CopyFS(folder, os.DirFS(filepath.Join(machines, folderName(id))))))
		for _, name := range []string{certificateName, authorityName, clusterName, revocationsName} {
			switch path, fate := s.nodePath(id, name), r.IntN(4); {
			case fate == 0:
				check(t, damages[hows[r.IntN(len(hows))]](path))
				harmed = true
			case fate == 1 && (name == certificateName || name == authorityName):
				check(t, os.Remove(path))
			}
		}
		opened, err := OpenStore(s.dir)
		if err != nil && harmed {
			wantError(t, err, folder)
		} else if err != nil || !opened.revoked.Has(leaked) || !bytes.Equal(opened.clusterYAML, newest.clusterYAML) {
			t.Errorf("seed %d: what %v holds is not taken in: %v", seed, id, err)
		}
	}
}

func TestFoldersThatAreNotThisClustersArePassedOver(t *testing.T) {
	s, other, changed := testStore(t), testStore(t), testCluster()
	changed.LaneMbps = 123
	check(t, Init(changed, other.dir))
	for folder, lacks := range map[string]string{"host-east-7": keyName, "host-east-8": certificateName, "host-east-9": authorityName, "old": keyName} {
		folder = filepath.Join(s.dir, folder)
		check(t, errors.Join(os.CopyFS(folder, os.DirFS(other.nodePath(eastHost, ""))), os.Remove(filepath.Join(folder, lacks))))
	}
	check(t, errors.Join(os.Truncate(filepath.Join(s.dir, "old", certificateName), 0), os.Truncate(filepath.Join(s.dir, "old", clusterName), 0),
		os.WriteFile(filepath.Join(s.dir, "host-east-10"), nil, publicMode), os.Mkdir(filepath.Join(s.dir, "host-east-11"), folderMode)))
	check(t, Init(testCluster(), s.dir))
	if got := must(OpenStore(s.dir)).Cluster().Revision; got != 1 {
		t.Errorf("the revision is %d", got)
	}
}

func TestInitDoesNotTakeADirectoryThatLostItsClusterFileForNew(t *testing.T) {
	for _, alone := range []bool{false, true} {
		s, grown := testStore(t), testCluster()
		grown.LaneMbps = 123
		check(t, Init(grown, s.dir))
		path, published := s.authorityPath(clusterName), must(os.ReadFile(s.nodePath(eastHost, clusterName)))
		restore := backUp(t, s, s.dir)
		for _, id := range grown.Nodes() {
			if alone {
				check(t, os.RemoveAll(s.nodePath(id, "")))
			}
		}
		grown.Sites[0].Hosts++
		for _, lose := range []func(string) error{damages["empty"], os.Remove} {
			check(t, lose(path))
			before := snapshot(t, s.dir)
			wantError(t, Init(grown, s.dir), path, "from a running node")
			if !maps.Equal(before, snapshot(t, s.dir)) {
				t.Error("a refusal changed the directory")
			}
		}
		restore()
		check(t, errors.Join(os.Remove(path), os.WriteFile(path, published, publicMode), Init(grown, s.dir)))
		must(LoadNode(NodeFile(s.dir, pki.Identity{Role: pki.Host, Site: "east", ID: 2})))
	}
}

func TestExportSendsNoFileThatItsNodeCouldNotStartFrom(t *testing.T) {
	for _, name := range []string{keyName, nodeName, certificateName} {
		ways := maps.Clone(damages)
		ways["another node's"] = func(path string) error {
			return os.WriteFile(path, must(os.ReadFile(filepath.Join(path, "../..", otherHost.String(), name))), 0)
		}
		for how, damage := range ways {
			t.Run(how+" "+name, func(t *testing.T) {
				s, machine := testStore(t), t.TempDir()
				path := s.nodePath(eastHost, name)
				check(t, damage(path))
				wantError(t, send(t, s, machine), path, "braid cert issue")

				if name == keyName {
					check(t, s.Revoke(eastHost))
				} else {
					check(t, os.Remove(path))
				}
				check(t, errors.Join(s.Issue(eastHost, pki.DefaultLifetime), send(t, s, machine)))
				must(LoadNode(NodeFile(machine, eastHost)))
			})
		}
	}
}

func TestWhatIsLeftOfASecondListIsNoNote(t *testing.T) {
	s := testStore(t)
	old := s.revoked.PEM()
	check(t, s.Revoke(eastHost))
	newer := s.revoked.PEM()
	remains := [][]byte{make([]byte, len(newer)), newer[1:], slices.Concat(newer[:15], []byte("\n"))}
	for cut := 1; cut < len(newer)-1; cut++ {
		remains = append(remains, newer[:cut])
	}
	for _, rest := range remains {
		for _, file := range [][]byte{slices.Concat(old, rest), slices.Concat(rest, old)} {
			if _, err := s.authority.ParseRevocations(file); err == nil {
				t.Fatalf("%q passes", file)
			}
		}
	}
	must(s.authority.ParseRevocations(slices.Concat([]byte("---\n"), old, []byte("-----\r\n\n"), bytes.ReplaceAll(newer, []byte("\n"), []byte("\r\n")), []byte("# May"))))
}

func TestADamagedListHidesNoOther(t *testing.T) {
	s := testStore(t)
	starting, running := must(LoadNode(NodeFile(s.dir, eastRelay))), must(LoadNode(NodeFile(s.dir, eastRelay)))
	check(t, s.Revoke(eastHost))
	file := slices.Concat(s.revoked.PEM()[:100], s.revoked.PEM())
	starting.State = t.TempDir()
	check(t, errors.Join(os.WriteFile(starting.stateFile("-"+revocationsName), file, publicMode), starting.SyncRevocations()))
	wantError(t, starting.Credentials.Check(presented(s, eastHost)), "revoked")
	wantError(t, running.Credentials.SetRevocations(file), "PEM")
	wantError(t, running.Credentials.Check(presented(s, eastHost)), "revoked")
}

func TestWhatTheFirstReleaseWroteIsExported(t *testing.T) {
	withVersion1(t, func(t *testing.T, dir string) {
		s := must(OpenStore(filepath.Join(dir, "store")))
		for _, site := range s.Cluster().SiteNames() {
			must(s.Export(site, []pki.Role{pki.Relay, pki.Host, pki.Controller}))
		}
	})
}

func TestExportReadsANodeFileAsItsNodeWill(t *testing.T) {
	const whole = "role: host\nsite: east\noffer:\n  - name: ckpt\n    path: in\n"
	wide := []byte{0xff, 0xfe}
	for _, b := range []byte(whole) {
		wide = append(wide, b, 0)
	}
	s := testStore(t)
	path := NodeFile(s.dir, eastHost)
	for how, text := range map[string]string{"cut": whole[:len(whole)-len("    path: in\n")], "mistyped": whole + "    from: [wets]\n", "UTF-16": string(wide)} {
		t.Run(how, func(t *testing.T) {
			check(t, os.WriteFile(path, []byte(text), 0))
			wantError(t, send(t, s, t.TempDir()), path)
		})
	}
	machine := t.TempDir()
	check(t, errors.Join(os.WriteFile(path, []byte(whole+"    from: [west]\n"), 0), send(t, s, machine)))
	must(LoadNode(NodeFile(machine, eastHost)))
}
