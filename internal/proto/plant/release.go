//go:build !planted

package plant

// On reports whether the bug is planted, which in this build it never is.
func On(Bug) bool { return false }
