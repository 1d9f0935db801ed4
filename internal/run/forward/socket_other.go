//go:build !linux

package forward

import "net"

// kernelState knows nothing here. So a reset may overtake the data before it,
// and one that follows a half-close is noticed only at the next write.
func kernelState(*net.TCPConn) (unacknowledged int, over bool) { return 0, false }
