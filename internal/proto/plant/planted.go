//go:build planted

package plant

import "os"

var chosen = Bug(os.Getenv("BRAID_PLANT"))

// On reports whether BRAID_PLANT names the bug.
func On(b Bug) bool { return b == chosen }
