package limit

import (
	"errors"
	"net"
	"os"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

func TestAListenerOutlastsEachLimitAndNamesIt(t *testing.T) {
	for errno, want := range map[syscall.Errno]string{syscall.EMFILE: "ulimit -Hn", syscall.ENFILE: "fs.file-max", syscall.ENOMEM: "ulimit -v",
		syscall.ENOBUFS: "tcp_mem", syscall.ENOSPC: "max_user_watches", syscall.EPROTO: ""} {
		synctest.Test(t, func(t *testing.T) {
			last.Store(nil)
			end := time.Now().Add(time.Minute)
			conn, err := Accept(t.Context(), func() (string, error) {
				if time.Now().Before(end) {
					return "", &net.OpError{Op: "accept", Err: os.NewSyscallError("accept4", errno)}
				}
				return "connection", nil
			})
			if got := Lately(time.Now()); conn == "" || !strings.Contains(got, want) || (got == "") != (want == "") {
				t.Errorf("after %v: got %v, and %q", errno, err, got)
			}
			if got := Lately(time.Now().Add(noteLife)); got != "" {
				t.Errorf("%q is said for ever", got)
			}
		})
	}
	if _, err := Accept(t.Context(), func() (string, error) { return "", net.ErrClosed }); !errors.Is(err, net.ErrClosed) {
		t.Errorf("a closed listener gave %v", err)
	}
}

func TestAMissingAddressIsNoLackOfPorts(t *testing.T) {
	for _, test := range []struct {
		call, to string
		limit    bool
	}{{"connect", "192.0.2.1", true}, {"bind", "192.0.2.1", false}, {"connect", "2001:db8::1", false}} {
		err := &net.OpError{Op: "dial", Addr: &net.TCPAddr{IP: net.ParseIP(test.to)}, Err: os.NewSyscallError(test.call, syscall.EADDRNOTAVAIL)}
		if got := Behind(err); (got != "") != test.limit {
			t.Errorf("%+v: got %q", test, got)
		}
	}
}
