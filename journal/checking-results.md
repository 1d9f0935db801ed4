# Checking results without disturbing the times

**Problem.** At scale 1/10 each of six sites holds 300 MB a step, on the machine that also runs the
relays and the emulator. Work done during a step would be counted as Braid's, and work that outlasts a
short compute gap moves later steps to another part of the traces.

**Making data.** An element comes from a counter-based generator (SplitMix64), so any process can recompute any part
of any input. Integers are picked from a palette of 2,048, drawn anew for each step. Floats were too, and that would
have flattered a codec as much as whole numbers do.

**Floats like real gradients.** A float is now a bell-curve magnitude with a random mantissa and sign, times a power of two
for its weight and another for its shard. All sites share those two, as replicas of a model do, so sums are as hard to compress as inputs.
The table gives the exponents' entropy in bits, and the share that escapes the best window of 7 (a 3-bit code), as means over blocks
of 56 KiB. The real sample is a 3.3M-parameter GPT's at step 150; `TestRealSample` measures such a file.

| | one site | sum of 2 | of 3 | of 6 |
| --- | --- | --- | --- | --- |
| real, f32 | 2.80, 5.0% | 2.80, 5.0% | 2.80, 5.1% | 2.80, 5.1% |
| real, bf16 (a block spans more layers) | 2.89, 6.0% | 2.89, 6.3% | 2.89, 6.1% | 2.88, 6.1% |
| a bell curve alone | 2.55, 2.5% | | | 2.55, 2.2% |
| weights spread evenly over 4 octaves, bf16 | 2.96, 5.8% | 2.98, 6.7% | 2.97, 6.0% | 2.96, 7.0% |
| **the same with a few in a fifth octave** | 3.00, 7.2% | 3.02, 7.1% | 3.01, 7.2% | 3.01, 7.0% |

Four octaves were enough by entropy, but a little easier than real bf16 by escapes. The last row is the same in all three types, to 0.01 bit.
It understates a real gain slightly: by 0.2 bit in each f32, or 0.6% of its size. Neighbouring weights' sizes are independent, so
it says nothing of how a block-scaled codec would treat real layers.

**Checking it.** On one core of a busy machine, `BenchmarkFill` makes 0.7 GB/s of f32, and `BenchmarkCheckOfSixRanks` checks 0.08 GB/s of result. With palettes they were 4.2 and 0.5,
and the choice below was made then.

| option | CPU for each site and step, from that rate |
| --- | --- |
| every site checks all of its result | 0.6 s, growing with the number of sites |
| every site checks a sixth, and the runner compares SHA-256 digests of each shard | 0.1 s and the hash, whatever the number of sites |

The second won, and the first was not built. It is as strict: the digests are needed anyway to show
that float results are bit-identical. When a step does not commit everywhere, each holder checks all
that it has.

**When.** Nothing is checked until the last site has finished, so an early site does not take cores
from a late one. Streams are read into buffers that are already resident and compared afterwards,
which costs memory equal to a step's streams at each end.

**Can it fail?** The tests of `internal/run/bench/gradient` plant a double add, a lost input, another shard's
and another step's result, and one flipped bit at every position.
The rounding bound hides no lost or doubled chunk: each of 200 chunks of 64 elements, planted alone, is caught in every type with 2 to 16 sites.
With six sites, one site's missing input shows in all but 0.1% of f32 elements and in 93% of bf16's; with 16 sites, still in 41% of bf16's.
