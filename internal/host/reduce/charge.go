package reduce

import (
	"math"
	"time"

	"github.com/braid-net/braid/internal/host/codec"
	"github.com/braid-net/braid/internal/host/transport"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

// A member that has not yet sent a result may charge another holder with the members that it named. That one encodes it again from dst.
// If dst has been damaged meanwhile, the receivers' digests differ from the others', and the step aborts.
//
// Only a member that is known to have been given the result is charged, so none waits for those that it is to serve.
// And a charge is carried out once, however often it arrives. Two holders might divide its members differently,
// and each of those passes a result on only as the first copy says, so one could be left out.

// charges are those that an attempt has made and taken.
type charges struct {
	made  uint64
	taken map[chargeName]bool
}

type chargeName struct {
	from   mesh.Host
	serial uint64
}

// charge leaves the chunk to another holder.
func (c unsent) charge(now time.Time, holder int) {
	a, m := c.op.attempt, c.op.message(kindCharge, c.slice)
	d, j := &a.diversions, a.job
	d.charges.made++
	m.Body = wire.AppendNumbers(nil, d.charges.made, uint64(c.ranks), uint64(c.op.slices[c.slice].holders))
	a.notify(now, holder, m)
	d.charged[holder*len(j.sites)+c.rank] += float64(herdGain * len(j.placement.Hosts[j.rank]) * c.size)
}

func (o *Op) takeCharge(now time.Time, m Message) transport.Verdict {
	j, all, sl := o.attempt.job, &o.attempt.diversions.charges, &o.slices[m.slice]
	r, members := wire.NewReader(m.Body), mesh.Below(len(j.sites))
	name, ranks, holders := chargeName{m.sender, r.Number(math.MaxUint64)}, mesh.SiteSet(r.Number(math.MaxUint32)), mesh.SiteSet(r.Number(math.MaxUint32))
	switch {
	case r.Err() != nil || o.spec.Kind != AllReduce || (ranks|holders)&^members != 0 || ranks.Has(mesh.Site(j.rank)):
		return transport.Invalid
	case all.taken[name]:
		return transport.Repeated
	case all.taken == nil:
		all.taken = map[chargeName]bool{}
	}
	all.taken[name], sl.holders = true, sl.holders|holders
	if !sl.inDst {
		sl.owed |= ranks
		return transport.Used
	}
	t := o.sliceTask(now, int(m.slice), (*Task).packAgain, (*Task).sendAgain)
	_, t.sum.Own = o.result(int(m.slice))
	t.ranks = ranks
	t.queue()
	return transport.Used
}

func (t *Task) packAgain(w *codec.Worker) { t.out.Chunk = w.Pack(t.room(), t.sum.Own, t.sum.Slice) }

func (t *Task) sendAgain(now time.Time) {
	o, i := t.op, t.sum.Number
	o.slices[i].onward = t.ranks
	o.sendDown(now, i, &t.out)
}
