package transfer

import (
	"math"
	"reflect"
	"testing"

	"github.com/zeebo/xxh3"

	"github.com/braid-net/braid/internal/lab/frozen"
	"github.com/braid-net/braid/internal/proto/wire"
)

// Package endpoint and the simulator run transfers over a transport.

func TestFrozenMessage(t *testing.T) {
	m := message{kind: kindPiece, name: Name{1, 2, 3, 4, 5}, digest: Digest{6, 7, xxh3.Uint128{Hi: 8, Lo: 9}}, first: 10, count: 1, offset: 11}
	frozen.Check(t, "message", m.appendHead(nil), func(b []byte) error { _, err := decode(b); return err })
}

func TestTheLargestNumbersSurviveTheirEncoding(t *testing.T) {
	want := message{kind: kindPiece, name: Name{math.MaxUint64, math.MaxUint8, math.MaxUint64, math.MaxUint32, math.MaxUint32},
		digest: Digest{size: maxSize, pieces: maxSize}, first: maxSize, count: askPieces, offset: maxSize, body: []byte{1}}
	if got, err := decode(append(want.appendHead(nil), 1)); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, %v", got, err)
	}
}

func TestAPieceThatHasChangedIsNotRead(t *testing.T) {
	data := make([]byte, wire.ChunkSize+1)
	blob := NewBlob(data)
	data[wire.ChunkSize]++
	if blob.read(0) == nil || blob.read(1) != nil {
		t.Error("only the first piece is as it was")
	}
}
