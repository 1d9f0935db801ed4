//go:build !linux

package secure

import (
	"net"
	"syscall"
)

// Elsewhere segments are left to the kernel. macOS finds black holes by itself.

func prepare(int, bool) func(_, _ string, raw syscall.RawConn) error { return nil }

func segmentOf(net.Conn) int { return 0 }

// PathMTU returns 0, for unknown.
func (c *Conn) PathMTU() int { return 0 }
