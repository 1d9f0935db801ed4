package tabletop

import (
	"encoding/binary"
	"hash/crc32"
	"slices"

	"github.com/braid-net/braid/internal/proto/wire"
)

// Reseal makes the sealed blocks of a frame pass their checks, as a malicious sender
// could. Without it a fuzzer would never get past them to the fields.
func Reseal(f *wire.Frame) {
	sealed := []wire.Kind{wire.KindGossip, wire.KindPlan, wire.KindWork, wire.KindReport, wire.KindBulletin}
	if f.Validate() != nil || !slices.Contains(sealed, f.Kind()) {
		return
	}
	for body := f.Body(); len(body) >= 2; {
		end := 2 + int(binary.BigEndian.Uint16(body))
		if end+crc32.Size > len(body) {
			return
		}
		binary.BigEndian.PutUint32(body[end:], crc32.Checksum(body[:end], crc32.MakeTable(crc32.Castagnoli)))
		body = body[end+crc32.Size:]
	}
}
