//go:build !linux

package udp

import (
	"net"
	"syscall"
	"time"

	"github.com/braid-net/braid/internal/sys/rawio"
)

const maxSockets = 1

func sharePort(string, string, syscall.RawConn) error { return nil }

func dealByLane([]*net.UDPConn) {}

func cramped(*net.UDPConn) bool { return false }

func tune(conn *net.UDPConn, _ bool) { _ = conn.SetReadBuffer(4 << 20) }

func describe(_ []byte, n int, now time.Time) (size int, arrived time.Time) { return max(n, 1), now }

type batchWriter struct{ socket *rawio.Socket }

func newBatchWriter(socket *rawio.Socket) *batchWriter { return &batchWriter{socket} }

func (w *batchWriter) write(batch []byte, size int) { writeEach(w.socket, batch, size) }

type napper struct{}

func newNapper() napper            { return napper{} }
func (napper) nap(d time.Duration) { time.Sleep(d) }
func (napper) close()              {}
