package plant

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
)

// Overlay writes into dir the product's files with every hook in place. It returns
// the flag that makes go build, run or test use them. It must be called within the module.
func Overlay(dir string) (flag string, err error) {
	module, err := exec.Command("go", "list", "-m", "-f", "{{.Dir}}").Output()
	if err != nil {
		return "", fmt.Errorf("find the module: %w", err)
	}
	root := filepath.Join(strings.TrimSpace(string(module)), "internal")
	sources, err := hooked(root)
	if err != nil {
		return "", err
	}
	replace, failures := map[string]string{}, []error{os.MkdirAll(dir, 0o755)}
	for folder, name := range added {
		replace[filepath.Join(root, folder, "planted.go")] = filepath.Join(root, "lab/plant/testdata", name)
	}
	for file, source := range sources {
		edited := filepath.Join(dir, strings.ReplaceAll(file, "/", "-")+".txt") // so that no tool takes dir for a package
		replace[filepath.Join(root, file)] = edited
		failures = append(failures, os.WriteFile(edited, []byte(source), 0o644))
	}
	path := filepath.Join(dir, "overlay.json")
	list, err := json.Marshal(map[string]any{"Replace": replace})
	return "-overlay=" + path, errors.Join(append(failures, err, os.WriteFile(path, list, 0o644))...)
}

var packageClause = regexp.MustCompile(`(?m)^package \w+`)

// hooked returns the source of each file that has hooks, with them in place.
func hooked(root string) (map[string]string, error) {
	sources := map[string]string{}
	for _, h := range hooks {
		if sources[h.file] == "" {
			source, err := os.ReadFile(filepath.Join(root, h.file))
			if err != nil {
				return nil, err
			}
			sources[h.file] = packageClause.ReplaceAllString(string(source), `$0; import "github.com/braid-net/braid/internal/lab/plant"`) + "var _ plant.Bug\n"
		}
		if n := strings.Count(sources[h.file], h.at); n != 1 {
			return nil, fmt.Errorf("internal/%s has %q %d times, not once: correct its hook in internal/lab/plant/hooks.go", h.file, h.at, n)
		}
		sources[h.file] = strings.Replace(sources[h.file], h.at, h.before+h.at+h.after, 1)
	}
	return sources, nil
}
