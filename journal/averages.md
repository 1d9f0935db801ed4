# Partial sums that cannot overflow

A partial sum keeps its step's width, and carries one byte that says by what power of two it has been scaled
down. The byte is 0 unless some element of that slice would have overflowed. We chose this because it is the only
option that leaves every ordinary sum the same to the bit, tiny float16 gradients and exact checks included, and it
mends sums as well as averages. [The promises](../docs/promises.md) state the bounds.

## The problem

A review averaged 40,000 over three sites in float16, and 5 to 10% of a large tensor committed as infinity: the slices
whose tree had a site between a leaf and the root. That site rounded 80,000 to float16 before the root had divided.

We first took this for a fault of float16 on deep trees. A test with every input at its type's largest failed in 14 of 18
combinations of type, operation and schedule. In f32 and bf16 the float32 accumulator itself overflows, so stars
and `Reproducible` jobs were wrong too. No checker had seen it, because all of them draw values near 1.

## The options

The error is relative L2, in %, of a float16 average over a chain of six, on 262,144 real gradients of a small GPT.
It comes from a NumPy model of each rule; only the last was built.

| | Loss scale 1,024: none subnormal | As they are: 31% subnormal | A 16th: 94% subnormal | |
| --- | --- | --- | --- | --- |
| divide each input first | 0.044 | 0.045 | 0.193 | 65,504 / 3 rounds up, and three of those overflow |
| send the mean so far | 0.039 | 0.039 | 0.126 | thirds round, so whole numbers cannot be checked exactly |
| always scale by the next power of two above the count | 0.040 | 0.041 | 0.155 | an average of least subnormals can be 0 |
| **scale only a slice that would overflow** | 0.040 | 0.040 | 0.086 | |

Sending partial sums in float32 would double the bytes of 16-bit steps, and do nothing for f32 or bf16.

## How it works

The adder runs as before, and then looks at each block of results, eight bytes at a time, for an exponent of all ones.
Such an element is added again in float64. If it is finite there and still does not fit, a site that is not the root halves the
slice and tries again. An infinite or NaN input scales nothing, since no scale would help.

We expected to need a clamp, for a partial sum that rounds up and takes the average past the largest value *M*. None is needed.
*M* is one unit short of a power of two, so *kM* is either exact or more than half a unit short of the next value up, and rounds down.
Rounding is monotonic, so a sum of *k* inputs never exceeds *kM*. **This does not carry over to weights that are not whole
numbers, or to a lossy codec:** those must clamp. Nor does it to large weights: see [rounding.md](rounding.md).

## What it costs

- The look at the results is 19% of the adder's time for two f32 terms, 6% for six, and 3% for two bf16 terms
  (profiles on a busy machine). That is about 0.07 CPU-seconds for each GB of f32 written.
- Elements that are not finite go one at a time, and a slice that must be scaled is added at least twice.
- The scale belongs to the slice, so a tiny value beside a huge one loses up to five bits on the way.
