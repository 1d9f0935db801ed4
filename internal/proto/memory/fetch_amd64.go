//go:build !purego

package memory

// Fetch asks the processor to bring b into its cache, and does not wait. It is only a hint: it reads nothing, and cannot fault.
//
//go:noescape
func Fetch(b []byte)
