# Checking results without disturbing the times

**Problem.** At scale 1/10 each of six sites holds 300 MB a step, on the machine that also runs the
relays and the emulator. Work done during a step would be counted as Braid's, and work that outlasts a
short compute gap moves later steps to another part of the traces.

**Making data.** An element is a palette entry picked by a counter-based generator (SplitMix64, four
elements a draw), so any process can recompute any part of any input. The palette has 2,048 values and
is drawn anew for each step; it makes integers and floats, in all three types, one code path.
`BenchmarkFill`: 4.2 GB/s on one core.

**Checking it.** `BenchmarkCheckOfSixRanks` checks 0.5 GB/s of result on one core.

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

**Can it fail?** The tests of `internal/lab/gradient` plant a double add, a lost input, another shard's
and another step's result, and one flipped bit at every position.
