//go:build !linux

package lan

import (
	"net"
	"time"
)

func tune(net.Conn, time.Duration) {}
