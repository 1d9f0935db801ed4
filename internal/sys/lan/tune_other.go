//go:build !linux

package lan

import (
	"net"
	"time"
)

func tune(net.Conn, time.Duration) {}

func acknowledge(net.Conn) {}

func read(net.Conn) reading { return reading{} }
