package wire

import (
	"bytes"
	"encoding/binary"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
)

// AppendPlan appends p, which was published age ago. A plan that was decoded
// is passed on as its author sealed it.
func AppendPlan(b []byte, p *mesh.Plan, age time.Duration) []byte {
	b = appendSealed(b, Newest, age, AppendDuration)
	if p.Sealed != nil {
		return append(b, p.Sealed...)
	}
	return appendSealed(b, Newest, p, appendPlanFields)
}

func appendPlanFields(b []byte, p *mesh.Plan) []byte {
	b = binary.BigEndian.AppendUint64(b, p.Controller)
	b = binary.BigEndian.AppendUint64(b, p.Version)
	b = binary.BigEndian.AppendUint16(b, uint16(len(p.Routes)))
	for _, route := range p.Routes {
		b = append(b, byte(route.From), byte(route.To), byte(len(route.Paths)))
		for _, path := range route.Paths {
			b = AppendAmount(AppendSites(b, path.Via), path.Rate)
		}
	}
	b = append(b, byte(len(p.Packings)))
	for _, k := range p.Packings {
		b = AppendSites(binary.BigEndian.AppendUint32(b, uint32(k.Sites)), k.Ring)
		b = AppendDuration(AppendAmount(b, k.Rate), k.Latency)
		b = binary.BigEndian.AppendUint16(b, uint16(len(k.Trees)))
		for _, t := range k.Trees {
			b = AppendAmount(AppendSites(AppendSites(append(b, byte(t.Root)), t.Reduce), t.Spread), t.Weight)
		}
	}
	return b
}

// DecodePlan decodes a plan and its age. Every path in it is free of loops,
// and every ring and tree spans its packing's sites. It may name sites
// that the reader has yet to hear of.
func DecodePlan(body []byte) (*mesh.Plan, time.Duration, error) {
	r := NewReader(body)
	age, _ := readSealed(&r, (*Reader).Duration)
	p, block := readSealed(&r, readPlanFields)
	if err := r.Err(); err != nil {
		return nil, 0, err
	}
	p.Sealed = bytes.Clone(block)
	return p, age, nil
}

func readPlanFields(r *Reader) *mesh.Plan {
	p := &mesh.Plan{Controller: r.U64(), Version: r.U64()}
	p.Routes = list(r, int(r.U16()), func() mesh.Route { return readRoute(r) })
	p.Packings = list(r, int(r.U8()), func() mesh.Packing { return readPacking(r) })
	return p
}

func readRoute(r *Reader) mesh.Route {
	route := mesh.Route{From: r.Site(mesh.MaxSites), To: r.Site(mesh.MaxSites)}
	route.Paths = list(r, int(r.U8()), func() mesh.Path {
		path := mesh.Path{Via: r.Sites(mesh.MaxSites), Rate: r.Amount()}
		r.Require(mesh.SetOf(path.Via...).With(route.From).With(route.To).Len() == len(path.Via)+2)
		return path
	})
	return route
}

func readPacking(r *Reader) mesh.Packing {
	k := mesh.Packing{Sites: readSiteSet(r), Ring: r.Sites(mesh.MaxSites),
		Rate: r.Amount(), Latency: r.Duration()}
	r.Require(len(k.Ring) == 0 || (len(k.Ring) == k.Sites.Len() && mesh.SetOf(k.Ring...) == k.Sites))
	k.Trees = list(r, int(r.U16()), func() mesh.Tree {
		t := mesh.Tree{Root: r.Site(mesh.MaxSites), Reduce: r.Sites(mesh.MaxSites), Spread: r.Sites(mesh.MaxSites), Weight: r.Amount()}
		r.Require(mesh.Spans(t.Reduce, t.Root, k.Sites) && mesh.Spans(t.Spread, t.Root, k.Sites))
		return t
	})
	return k
}
