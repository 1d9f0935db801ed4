//go:build !linux

package udp

import (
	"net"
	"syscall"
)

const maxSockets = 1

func sharePort(string, string, syscall.RawConn) error { return nil }

func tune(conn *net.UDPConn, _ bool) { _ = conn.SetReadBuffer(4 << 20) }

func segmentSize(_ []byte, n int) int { return max(n, 1) }

type batchWriter struct{ conn *net.UDPConn }

func newBatchWriter(conn *net.UDPConn) *batchWriter { return &batchWriter{conn} }

func (w *batchWriter) write(batch []byte, size int) { writeEach(w.conn, batch, size) }
