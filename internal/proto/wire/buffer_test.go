package wire

import "testing"

func TestABufferFitsItsFrameAndItsPadding(t *testing.T) {
	for n := SmallFrame + 1; n <= MaxFrame; n += 7 {
		f := Alloc(n)
		if len(f.B) != n || cap(f.B) < n+padRoom || cap(f.B) > n*3/2+2*padRoom {
			t.Fatalf("%d bytes have a buffer of %d", n, cap(f.B))
		}
		f.Release()
	}
}
