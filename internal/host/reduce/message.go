package reduce

import (
	"encoding/binary"

	"github.com/braid-net/braid/internal/host/tensor"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

const (
	kindBegun    = iota + 1 // member to leader: I have this operation
	kindAssign              // leader to member: two transport modes, then the trees of the slices from this one on
	kindPartial             // up a tree: the sum of the ranks named
	kindResult              // down a tree
	KindHeard               // from a closed job: have you heard the outcomes before this step? Package collective sends and reads it
	kindOpening             // leader to member: how to begin the group's next step. See opening.go
	kindCapacity            // member to member: a serial, the bytes a second that my host can carry, and whether that is its limit. See capacity.go
	kindInput               // member to its adder: my input, to be added at my rank. See adding.go
	kindFault               // adder to its member: the rank to blame, and which check has failed
	kindAskRoom             // member to sibling: how much could you add for me? See siblings.go
	kindRoom                // the answer
	kindSiblings            // member to leader: a serial, and what my siblings have answered
	kindSkipped             // member to ancestor: the sum of these ranks has gone past you. See divert.go
	kindCharge              // member to member: a serial, whom to pass this result on to, and who holds it. See charge.go
	kinds

	headSize = wire.MessageOverhead + 62
	maxSize  = 1 << 46
)

// Name names an operation within a job.
type Name struct {
	View, Step   uint64
	Group, Index uint32
}

// Message is the one layout that all kinds share. Each carries the whole spec,
// so that a disagreement is found by whichever arrives first.
type Message struct {
	batched bool // it came in a batch, whose frame it shares

	Kind uint8
	Job  uint64
	Name
	spec       Spec
	past       uint32 // a hash of the specs of the group's earlier operations in the step
	slice      uint32
	trees      uint32       // a hash of the slice's trees, as the sender has them
	ranks      mesh.SiteSet // whose inputs are in a partial sum; or who is to get a result by way of its receiver
	overloaded bool         // the sender is, or has heard as a leader that a member is: see overload.go
	Body       []byte       // of a partial sum or a result: a chunk of package codec

	// These are not in the head.
	sender mesh.Host
	from   int         // its rank
	adder  uint8       // of the rank that it is sent to, as in schedule.Trees
	brief  []byte      // goes before the body of a chunk for an adder
	Frame  *wire.Frame // that holds Body
}

// AppendHead encodes all but the body.
func (m *Message) AppendHead(b []byte) []byte {
	be := binary.BigEndian
	b, draft := wire.Begin(b)
	b = be.AppendUint64(be.AppendUint64(be.AppendUint64(append(b, m.Kind), m.Job), m.View), m.Step)
	b = m.spec.append(be.AppendUint32(be.AppendUint32(b, m.Group), m.Index))
	b = be.AppendUint32(be.AppendUint32(be.AppendUint32(be.AppendUint32(b, m.past), m.slice), m.trees), uint32(m.ranks))
	return draft.End(wire.AppendBool(b, m.overloaded))
}

func (s Spec) append(b []byte) []byte {
	return binary.BigEndian.AppendUint64(append(wire.AppendBool(append(b, byte(s.Kind), byte(s.Type)), s.Average), s.Root), uint64(s.Size))
}

// Decode reads a message, whose body stays in payload.
func Decode(payload []byte) (Message, error) {
	r := wire.NewReader(payload)
	outside := r.Enter()
	m := Message{Kind: r.U8(), Job: r.U64(), Name: Name{r.U64(), r.U64(), r.U32(), r.U32()},
		spec: Spec{Kind: Kind(r.U8()), Type: tensor.DType(r.U8()), Average: r.Bool(), Root: r.U8(), Size: int(r.U64())},
		past: r.U32(), slice: r.U32(), trees: r.U32(), ranks: mesh.SiteSet(r.U32()), overloaded: r.Bool()}
	r.Leave(outside)
	m.Body = r.Rest()
	r.Require(((m.Kind >= kindBegun && m.Kind < kinds) || (m.Kind >= KindBatch && m.Kind <= KindDeals)) && m.spec.Size >= 0 && m.spec.Size <= maxSize)
	return m, r.Err()
}
