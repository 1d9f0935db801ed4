// Package release says which build of Braid this is.
package release

import (
	"runtime/debug"
	"strings"
	"sync"
)

// series is the release that this source belongs to.
const series = "v0.2"

// name may be set when building, with
// -ldflags "-X github.com/braid-net/braid/internal/proto/release.name=v0.1.3".
var name string

// Name returns the release, or for a build from a checkout its series and commit.
var Name = sync.OnceValue(func() string {
	if name != "" {
		return name
	}
	info, ok := debug.ReadBuildInfo()
	if !ok {
		return series + "-dev"
	}
	for _, setting := range info.Settings {
		if setting.Key == "vcs.revision" {
			return series + "-" + setting.Value[:min(len(setting.Value), shortCommit)]
		}
	}
	for _, module := range append([]*debug.Module{&info.Main}, info.Deps...) {
		if module.Path == "github.com/braid-net/braid" && strings.HasPrefix(module.Version, "v") {
			return module.Version
		}
	}
	return series + "-dev"
})

const shortCommit = 7
