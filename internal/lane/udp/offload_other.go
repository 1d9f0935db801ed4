//go:build !linux

package udp

import (
	"net"
	"syscall"

	"github.com/braid-net/braid/internal/rawio"
)

const maxSockets = 1

func sharePort(string, string, syscall.RawConn) error { return nil }

func tune(conn *net.UDPConn, _ bool) { _ = conn.SetReadBuffer(4 << 20) }

func segmentSize(_ []byte, n int) int { return max(n, 1) }

type batchWriter struct{ socket *rawio.Socket }

func newBatchWriter(socket *rawio.Socket) *batchWriter { return &batchWriter{socket} }

func (w *batchWriter) write(batch []byte, size int) { writeEach(w.socket, batch, size) }
