package forward

import (
	"bytes"
	"testing"

	"github.com/braid-net/braid/internal/proto/wire"
	"github.com/braid-net/braid/internal/sys/config"
)

// python/tests/test_forward.py runs curl and iperf3 through real tunnels.

func TestAllows(t *testing.T) {
	allowed := []config.Destination{{To: "store:443"}, {To: "10.0.0.1:22", From: []string{"tokyo"}}, {To: "10.0.0.1:22", From: []string{}}}
	for _, test := range []struct {
		site, to string
		want     bool
	}{
		{"oregon", "store:443", true},
		{"oregon", "store:444", false},
		{"oregon", "store.evil:443", false},
		{"tokyo", "10.0.0.1:22", true},
		{"oregon", "10.0.0.1:22", false},
		{"tokyo", "", false},
	} {
		if got := allows(allowed, test.site, test.to); got != test.want {
			t.Errorf("%s to %q: got %v", test.site, test.to, got)
		}
	}
}

func FuzzText(f *testing.F) {
	f.Add([]byte("\x00\x0b\x01\x09store:443GET /"))
	f.Add([]byte("\x00\x07\x01\xffshort"))
	f.Fuzz(func(t *testing.T, data []byte) {
		r := bytes.NewReader(data)
		text, err := readMessage(r)
		if err != nil {
			return
		}
		again := wire.Append(nil, text)
		// A message may go on after its fields.
		consumed, size := data[:len(data)-r.Len()], int(data[0])<<8|int(data[1])
		if len(consumed) != 2+size || !bytes.HasPrefix(consumed[3:], again[3:]) {
			t.Errorf("read %q from %q", text.text, consumed)
		}
	})
}

// FuzzRecords also shows that a stream that is cut anywhere does not end cleanly.
func FuzzRecords(f *testing.F) {
	f.Add([]byte("\x00\x00\x00\x02hi\x00\x00\x00\x00"))
	f.Fuzz(func(t *testing.T, data []byte) {
		r := bytes.NewReader(data)
		if receiveRecords(new(bytes.Buffer), r) != nil {
			return
		}
		for size := range len(data) - r.Len() {
			if receiveRecords(new(bytes.Buffer), bytes.NewReader(data[:size])) == nil {
				t.Errorf("the first %d bytes of %q end cleanly", size, data)
			}
		}
	})
}
