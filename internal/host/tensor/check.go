package tensor

import (
	"encoding/binary"
	"math"
	"slices"
)

// Lanes is how many sums a Check keeps. Element i goes to lane i mod Lanes.
// More would make each lane's rounding less, and every partial sum longer.
const Lanes = 16

// CheckSize is the length of an encoded Check.
const CheckSize = 8 + 4*Lanes

// Check is a linear summary of an array: the check of a sum is, but for rounding,
// the sum of its terms' checks. It is kept in float64, which no array can overflow.
type Check struct {
	Sums [Lanes]float64
	// Magnitude is no less than any lane's sum of absolute values. It is infinite,
	// and Sums mean nothing, if some element is not finite.
	Magnitude float64
}

// laneSums is the running state of CheckOf.
type laneSums struct{ sums, magnitudes [Lanes]float64 }

// CheckOf returns the check of an array.
func CheckOf(data []byte, t DType) Check {
	var l laneSums
	l.add(data, t)
	c := Check{Sums: l.sums}
	for _, magnitude := range l.magnitudes {
		c.Magnitude = max(c.Magnitude, magnitude)
	}
	if !c.Finite() {
		return Check{Magnitude: math.Inf(1)}
	}
	return c
}

func (l *laneSums) add(data []byte, t DType) { l.addPortable(data[l.addFast(data, t):], t) }

func (l *laneSums) addPortable(data []byte, t DType) {
	var wide [4 * portableLen]byte
	for piece := range slices.Chunk(data, portableLen*t.Size()) {
		f32 := Widen(wide[:], piece, t)
		for i := range len(f32) / 4 {
			v := float64(getF32(f32[4*i:]))
			l.sums[i%Lanes] += v
			l.magnitudes[i%Lanes] += math.Abs(v)
		}
	}
}

// Finite reports whether every element of the array was.
func (c *Check) Finite() bool { return c.Magnitude <= math.MaxFloat64 }

// Add adds a term, given the check of its Data.
func (c *Check) Add(term Term, data *Check) {
	scale := float64(term.factor())
	for i, sum := range data.Sums {
		c.Sums[i] += scale * sum
	}
	c.Magnitude += scale * data.Magnitude
}

// Rounding is an adder's account of what it lost in going from float32 to a 16-bit type.
// Without it a check would have to allow for every element's rounding going the same way,
// and in bf16 could not see an error of less than seven times a typical element.
type Rounding struct {
	Clamped bool // see Sum

	lost [Lanes]float64
	wide bool // some sum was out of range, so the account is not complete
}

// Explains reports whether an array of so many elements, whose check is result,
// could be the sum of so many terms, whose checks add up to c, over divisor.
// It is true of whatever Sum and Partial make, because it allows for the worst that rounding can do.
func (c *Check) Explains(result *Check, r *Rounding, t DType, elements, terms, divisor int) bool {
	const margin = 1.001 // for the products of two errors, and float64's own
	by := float64(divisor)
	switch {
	case r.Clamped:
		return margin*c.Magnitude/by >= t.Largest()
	case !c.Finite():
		return !result.Finite()
	case !result.Finite():
		return r.wide && margin*c.Magnitude/by >= t.Largest()
	}
	// Each addition rounds to float32, as do a weight, the division and a check on its way here.
	allowed := float64(terms+2) * 0x1p-24 * c.Magnitude
	perLane := float64(elements/Lanes + 1)
	allowed += perLane * by * F32.Least()
	if r.wide {
		allowed += by * (t.Unit()*result.Magnitude + perLane*t.Least())
	}
	for i, sum := range result.Sums {
		if !(math.Abs(by*(sum+r.lost[i])-c.Sums[i]) <= margin*allowed) {
			return false
		}
	}
	return true
}

// Append encodes the check. Each sum goes as a float32 share of the magnitude.
func (c *Check) Append(b []byte) []byte {
	b = binary.LittleEndian.AppendUint64(b, math.Float64bits(c.Magnitude))
	for _, sum := range c.Sums {
		var share float32
		if c.Magnitude > 0 {
			share = float32(sum / c.Magnitude)
		}
		b = binary.LittleEndian.AppendUint32(b, math.Float32bits(share))
	}
	return b
}

// ReadCheck decodes the first CheckSize bytes of b.
func ReadCheck(b []byte) Check {
	c := Check{Magnitude: math.Float64frombits(binary.LittleEndian.Uint64(b))}
	for i := range c.Sums {
		c.Sums[i] = float64(getF32(b[8+4*i:])) * c.Magnitude
	}
	return c
}
