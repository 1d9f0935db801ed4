//go:build !linux

package lan

import (
	"net"
	"time"
)

func failAfter(net.Conn, time.Duration) {}
