//go:build !linux

package agent

import (
	"errors"
	"net"
	"os"
)

var errNotLinux = errors.New("the agent needs Linux, for sealed shared memory")

func checkPeer(*net.UnixConn) error { return errNotLinux }

func readPacket(*net.UnixConn, []byte) ([]byte, *os.File, error) { return nil, nil, errNotLinux }

func mapShared(int) ([]byte, error) { return nil, errNotLinux }

func populate([]byte) {}

func unmap([]byte) {}
