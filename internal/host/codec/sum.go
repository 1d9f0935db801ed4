package codec

import (
	"math/bits"

	"github.com/braid-net/braid/internal/host/tensor"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

// Sum is what one host adds for one slice.
type Sum struct {
	Slice
	Own    []byte // this host's input
	Weight uint16 // how many times that counts; 0 is once
	Shift  uint8  // the input is Own times 2^Shift, which is at most 2^MaxInputShift
	// Partials are the chunks of its children. They are added in this order, and Own before the one at OwnAt.
	Partials [][]byte
	OwnAt    int
	// Weights says how many times each of Partials counts, if its sender has left that to this host; 0 is once.
	Weights [mesh.MaxSites]uint16

	// For error feedback, Residual is one more term: what this host's rounding
	// lost last time. NextResidual gets what it loses now. Either may be nil.
	Residual, NextResidual []byte
	// MeanWeight is that of all the sites in an average; 0 is 1. Residuals are kept in units of it, so that
	// weights do not take them out of the type's range.
	MeanWeight uint16
}

// MaxInputShift scales an input no more than the greatest weight does. None has both.
const MaxInputShift = 16

func (s *Sum) unit() uint16 { return max(s.MeanWeight, 1) }

// Here is the culprit of an error that is not in one of a Sum's Partials.
const Here = -1

// Partial adds a sum that is to go up its tree. Room is as long as the slice.
// With an error comes its culprit: an index into Partials, or Here.
func (w *Worker) Partial(room []byte, s *Sum) (c Chunk, culprit int, err error) {
	return w.reduce(s, task{Slice: s.Slice, room: room, headSize: partialHead, divisor: 1})
}

// Total adds a sum at its root, and divides it into dst. It is otherwise like Partial.
// A result that is not to travel is given no room, and is neither rounded nor encoded.
func (w *Worker) Total(dst, room []byte, s *Sum, divisor int) (c Chunk, culprit int, err error) {
	to := task{Slice: s.Slice, dst: dst, room: room, headSize: resultHead, divisor: divisor}
	if room == nil {
		to.Codec = Raw
	}
	return w.reduce(s, to)
}

// task is how a partial sum and a total differ.
type task struct {
	Slice
	dst, room         []byte
	headSize, divisor int
}

func (t task) root() bool { return t.headSize == resultHead }

// terms is what is to be added, and what their checks say that it will come to.
type terms struct {
	list     [mesh.MaxSites + 2]tensor.Term
	count    int
	decoded  [mesh.MaxSites][]byte // the values of each of a Sum's Partials
	expected tensor.Check
}

func (t *terms) added() []tensor.Term { return t.list[:t.count] }

func (t *terms) add(term tensor.Term, check tensor.Check) {
	t.list[t.count] = term
	t.count++
	t.expected.Add(term, &check)
}

// alone reports whether the sum is simply this host's input, whose check is known.
func (t *terms) alone(to task) bool {
	return t.count == 1 && t.list[0].Weight <= 1 && t.list[0].Shift == 0 && !to.root()
}

func (w *Worker) reduce(s *Sum, to task) (c Chunk, culprit int, err error) {
	fetchPages(s.Own)
	fetchPages(s.Partials...)
	fetchPages(to.dst, to.room)
	var all terms
	for i := range len(s.Partials) + 1 {
		if i == s.OwnAt {
			all.add(tensor.Term{Data: s.Own, Shift: s.Shift, Weight: s.Weight}, checkOf(s.Own, s.Type))
		}
		if i < len(s.Partials) && !w.addPartial(&all, i, s) {
			return Chunk{}, i, ErrChunk
		}
	}
	if s.Residual != nil {
		fed := all
		fed.add(tensor.Term{Data: s.Residual, Weight: s.unit()}, checkOf(s.Residual, s.Type))
		c, inRange, err := w.add(&fed, s, to)
		// Only the inputs may take a sum out of range, or the average of finite
		// inputs could be infinite. So at the edge of the range the residual is dropped.
		if inRange || err != nil {
			return c, Here, err
		}
	}
	c, _, err = w.add(&all, s, to)
	return c, Here, err
}

// addPartial decodes and verifies a child's chunk, and reports whether it was sound.
func (w *Worker) addPartial(all *terms, i int, s *Sum) bool {
	if i == len(w.decoded) {
		w.decoded = append(w.decoded, new([wire.ChunkSize]byte))
	}
	body := s.Partials[i]
	values, err := w.open(w.decoded[i][:len(s.Own)], body, partialHead, s.Slice)
	if err != nil || body[offShift] > maxShift {
		return false
	}
	if !s.hashHolds(i, values) {
		return false
	}
	all.decoded[i] = values
	all.add(tensor.Term{Data: values, Shift: body[offShift], Weight: s.Weights[i]}, tensor.ReadCheck(body[offCheck:]))
	return true
}

// hashHolds reports whether values are what the sender of one of Partials hashed.
func (s *Sum) hashHolds(i int, values []byte) bool {
	body := s.Partials[i]
	return hashUnder(body[:partialHead], s.Number, values).Bytes() == [16]byte(body[offHash:])
}

// add adds, encodes and checks. The sum is held to its terms last of all, so that
// there is no moment after that at which damage would be hashed and sent as sound.
func (w *Worker) add(all *terms, s *Sum, to task) (c Chunk, inRange bool, err error) {
	c.headSize = to.headSize
	exact, shift, rounding := w.addExactly(all, s, to)
	scale := to.divisor << shift
	clear(s.NextResidual)

	values, err := w.round(&c, exact, s, to)
	if err != nil {
		return Chunk{}, false, err
	}
	rounded := c.Payload != nil
	if rounded && s.NextResidual != nil {
		w.feedback.Residual(s.NextResidual, values, exact, s.Type, float32(scale)/float32(s.unit()))
	}
	alone := all.alone(to)
	check := all.expected
	if !to.root() {
		if rounded || !alone {
			check = checkOf(values, s.Type)
		}
		c.head[offShift] = shift
		check.Append(c.head[:offCheck])
	}
	c.seal(s.Number, values)
	if !rounded {
		w.encodeExactly(&c, to.room, values, to.Slice)
	}
	if c.Borrowed && !alone && !to.root() { // it is the worker's memory, unless it is in room already
		c.Payload, c.Borrowed = to.room[:copy(to.room, values)], false
	}

	// An exact partial sum has had its check taken. If it was damaged between that
	// and the hash, the next adder finds that the two disagree.
	if to.root() || (rounded && !alone) {
		check = checkOf(exact, s.Type)
	}
	if !alone && !(explains(all, &check, &rounding, s, scale) && w.repeats(all, s, exact, scale)) {
		return Chunk{}, false, ErrSum
	}
	forWeights := uint8(bits.Len16(s.unit() - 1)) // the shift that values well within the range may need
	return c, shift <= forWeights && !rounding.Clamped && check.Finite(), nil
}

// addExactly returns the sum before any codec has rounded it.
func (w *Worker) addExactly(all *terms, s *Sum, to task) (exact []byte, shift uint8, rounding tensor.Rounding) {
	list := all.added()
	exact = w.exact[:len(s.Own)]
	switch {
	case len(exact) == 0: // a barrier, which has no type
	case to.root():
		if !to.Codec.Lossy() {
			exact = to.dst
		}
		rounding = tensor.Sum(exact, list, s.Type, to.divisor)
	case all.alone(to):
		return s.Own, 0, rounding
	default:
		if to.Codec == Raw { // it will travel as it is
			exact = to.room[:len(exact)]
		}
		shift, rounding = tensor.Partial(exact, list, s.Type)
	}
	return exact, shift, rounding
}

// round gives c a lossy payload, if the codec is lossy and the sum suits it, and
// returns the values that every host is to hold. At the root those are in dst.
func (w *Worker) round(c *Chunk, exact []byte, s *Sum, to task) (values []byte, err error) {
	if !to.Codec.Lossy() {
		return exact, nil
	}
	r := w.coder(s.Codec).(rounder)
	code := r.encode(to.room, exact, s.Type)
	if code == nil {
		if to.root() {
			return to.dst[:copy(to.dst, exact)], nil
		}
		return exact, nil
	}
	c.head[0], c.Payload = byte(s.Codec), code
	values = w.rounded[:len(exact)]
	if to.root() {
		values = to.dst
	}
	err = r.decode(values, code, s.Type)
	if err != nil || !r.within(values, exact, s.Type) {
		return nil, ErrRounding
	}
	return values, nil
}

// repeats reports whether adding again gives the same bits, from terms that are still what their senders hashed.
// It sees any error that does not itself repeat, in every type. One that does is left to the linear check.
func (w *Worker) repeats(all *terms, s *Sum, exact []byte, divisor int) bool {
	if len(exact) == 0 {
		return true
	}
	sound := tensor.Repeats(exact, w.again[:len(exact)], all.added(), s.Type, divisor)
	for i := range s.Partials {
		sound = sound && s.hashHolds(i, all.decoded[i])
	}
	return sound
}

// checkOf and explains are for sums of gradients, whose rounding is known.
func checkOf(values []byte, t tensor.DType) tensor.Check {
	if len(values) == 0 || !t.Gradient() {
		return tensor.Check{}
	}
	return tensor.CheckOf(values, t)
}

func explains(all *terms, sum *tensor.Check, rounding *tensor.Rounding, s *Sum, scale int) bool {
	if len(s.Own) == 0 || !s.Type.Gradient() {
		return true
	}
	return all.expected.Explains(sum, rounding, s.Type, len(s.Own)/s.Type.Size(), all.count, scale)
}
