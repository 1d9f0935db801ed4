package reduce

import (
	"fmt"
	"slices"
	"time"

	"github.com/braid-net/braid/internal/host/codec"
	"github.com/braid-net/braid/internal/proto/mesh"
)

// leastRounded is the smallest operation that a lossy codec rounds. Anything less is
// a loss, a count or a norm, and takes no longer to send exactly.
const leastRounded = 4 << 10

// codec returns the codec of the operation, which is the same at every member.
func (o *Op) codec() codec.Codec {
	j := o.attempt.job
	switch {
	case len(j.sites) == 1:
		return codec.Raw
	case j.cfg.Codec.Lossy() && (!o.spec.Type.Gradient() || o.spec.Size < leastRounded):
		return codec.Lossless
	}
	return j.cfg.Codec
}

// coding says how this host is to treat a slice now.
func (o *Op) coding(now time.Time, i int) codec.Slice {
	how := codec.Slice{Number: i, Type: o.spec.Type, Codec: o.codec()}
	if !how.Codec.Lossy() && now.Before(o.attempt.job.rawUntil) {
		how.Codec = codec.Raw
	}
	return how
}

// shrinkage is how much the job's recent chunks have shrunk. The planner's rates are
// those of the links, so work that has not been encoded yet is counted at this ratio.
type shrinkage struct{ raw, coded float64 }

// shrinkageMemory is over how many bytes the ratio is taken: about 70 slices, so
// that a run of zeros or of noise does not swing the leader's window.
const shrinkageMemory = 4 << 20

func (k *shrinkage) note(raw, coded int) {
	keep := 1 - float64(raw)/shrinkageMemory
	k.raw, k.coded = k.raw*keep+float64(raw), k.coded*keep+float64(coded)
}

// ratio is never below a twentieth: the slices after a long run of zeros may not
// shrink at all, and a leader must not have assigned them all on the strength of it.
func (k *shrinkage) ratio() float64 {
	const least = 0.05
	if k.raw == 0 {
		return 1
	}
	return max(k.coded/k.raw, least)
}

// travelling returns how many bytes are likely to cross a link for so many of a tensor.
func (j *Job) travelling(bytes int) int {
	if bytes == 0 {
		return 0
	}
	return max(int(float64(bytes)*j.shrinkage.ratio()), 1)
}

// damaged aborts the step because a check has failed at this host. The site named is
// the one that sent the chunk at fault, or this one. A chunk that was sound on leaving its
// sender may still have been damaged here, so the reason names both.
func (o *Op) damaged(now time.Time, from mesh.Host, slice int, err error) {
	j := o.attempt.job
	name := func(h mesh.Host) string { return fmt.Sprintf("%s/%d", j.host.names[h.Site], h.ID) }
	self := j.host.sender.Self()
	where := "at host " + name(self)
	if from != self {
		where = fmt.Sprintf("from host %s to %s", name(from), name(self))
	}
	o.attempt.spoilt = true
	o.diverge(now, slices.Index(j.sites, from.Site), fmt.Sprintf("the check of the sum failed %s: %v (slice %d of operation %d of group %d)",
		where, err, slice, o.name.Index, o.name.Group))
}
