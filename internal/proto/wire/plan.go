package wire

import (
	"bytes"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
)

// AppendPlan appends p, which was published age ago. A plan that was decoded
// is passed on as its author sealed it.
func AppendPlan(b []byte, p *mesh.Plan, age time.Duration) []byte {
	b = appendSealed(b, age)
	if p.Sealed != nil {
		return append(b, p.Sealed...)
	}
	return appendSealed(b, *p)
}

// DecodePlan decodes a plan and its age. Every path in it is free of loops,
// and every ring and tree spans its packing's sites. It may name sites
// that the reader has yet to hear of.
func DecodePlan(body []byte) (*mesh.Plan, time.Duration, error) {
	r := NewReader(body)
	age, _ := readSealed[time.Duration](&r)
	p, block := readSealed[mesh.Plan](&r)
	if err := r.Err(); err != nil {
		return nil, 0, err
	}
	p.Sealed = bytes.Clone(block)
	return &p, age, nil
}
