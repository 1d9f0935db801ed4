// Package scenarios embeds the lab's standard scenario files. FORMAT.md
// describes them.
package scenarios

import "embed"

// Files holds every standard scenario, as NAME.json.
//
//go:embed *.json
var Files embed.FS
