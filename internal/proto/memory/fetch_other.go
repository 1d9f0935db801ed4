//go:build !amd64 || purego

package memory

// Fetch leaves fetching to the processor.
func Fetch([]byte) {}
