package forward

import (
	"net"
	"testing"
	"time"
)

func TestOnlyAClosedSocketWithUnsentDataIsAnOrphan(t *testing.T) {
	for _, c := range []struct{ listen, dial string }{{"127.0.0.1", "127.0.0.1"}, {"::1", "::1"}, {"::", "127.0.0.1"}} {
		ln, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.ParseIP(c.listen)})
		if err != nil {
			t.Logf("this machine cannot listen on %s: %v", c.listen, err)
			continue
		}
		defer ln.Close()
		program, err := net.DialTCP("tcp", nil, &net.TCPAddr{IP: net.ParseIP(c.dial), Port: ln.Addr().(*net.TCPAddr).Port})
		if err != nil {
			t.Fatal(err)
		}
		taken, err := ln.AcceptTCP()
		if err != nil {
			t.Fatal(err)
		}
		defer taken.Close()
		program.SetWriteDeadline(time.Now().Add(lookEvery))
		program.Write(make([]byte, mostDrained))
		program.CloseWrite()
		held := orphaned(taken)
		program.Close()
		if closed := orphaned(taken); held || !closed {
			t.Errorf("on %s it is an orphan while held: %v; and once closed: %v", c.listen, held, closed)
		}
	}
}
