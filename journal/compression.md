# Lossless compression: a cascade of fixed-width codes

Chunks are compressed by default, with a cascade of two-bit codes on each float's exponent. We chose it over Huffman coding because on real
gradients it is just as small and about twice as fast, and because its tables are so cheap that each 16 KiB can have its own.
The main job went from 2.74 s to 2.38 s, and bf16 takes 2.13 s.

## The problem

Some twenty settings could not move the main job from 2.8 s, with a floor of 1.9 s. That floor assumes that every byte is sent, and a
gradient's exponent carries under 3 bits of its 8. Ratio is sync time, but hosts are already the limit at full rate, so CPU counts too.

## The race

The plain fixed-width code, three bits with escapes, gives 0.71-0.73 on real bf16 where entropy coding gives 0.67-0.68. That is 0.1 s, so we did not build it.
But its escapes are a shorter array of the same kind, and can be coded the same way. Three or four such *sieves*, of one to four bits,
make a prefix code in which every code's place is known, so AVX2 reads 32 at once. The widths come from a sample of 512.

Both contenders are in 5ef5a4d. They share the kernels that split words into byte planes; `huff0` has one table for each plane of a chunk.
Speeds are GB/s of input on one core, to encode and to decode, on a machine with a load of 58: trust their order and no more.

| 56 KiB chunks of | sieves | GB/s | `huff0` | GB/s |
| --- | --- | --- | --- | --- |
| **real f32** | 0.841 | 1.9, 3.2 | 0.840 | 1.3, 1.7 |
| **real bf16** | 0.683 | 1.2, 3.3 | 0.684 | 0.7, 1.4 |
| the lab's f32 | 0.852 | 2.9, 6.4 | 0.846 | 1.7, 2.9 |
| the lab's bf16 | 0.704 | 3.5, 6.5 | 0.692 | 0.8, 1.5 |
| the lab's f16 | 0.894 | 1.1, 2.2 | 0.948 (its exponent was not split off) | 1.6, 2.8 |
| a scale that jumps within the chunk | 0.844 | 2.2, 12 | 0.863 | 2.3, 2.7 |
| 1% outliers | 0.838 | 3.7, 15 | 0.834 | 1.4, 2.2 |
| exponents spread over 24 octaves | 0.926 | 2.4, 3.4 | 0.901 | 2.4, 2.3 |
| f32 with its low half zero | 0.335 | 3.3, 11 | 0.331 | 1.2, 1.7 |
| three rows in four zero | 0.215 | 2.5, 9.5 | 0.330 (no runs) | 0.3, 1.0 |
| nine elements in ten zero | 0.211 | 0.9, 3.3 | 0.209 | 0.2, 0.6 |

On an idle machine the sieves do real f32 at 3.2 and 6.2 GB/s, real bf16 at 2.1 and 6.6, and give up on random bits at 11.5.
The lab's values shrink less than real ones under either coder, so its gains are not flattered.
Huffman wins by 2.5 points on very wide exponents. arm64 has only the portable kernels, whose speed we have not measured.

Our first layout rotated whole words, which left the sign in the low half. An f32 with that half zero came to 0.366. Rotating each
half by itself gives 0.335, and lets one layout serve f32, bf16 and untyped bytes.

## Around it

- **A slice stays 56 KiB of the tensor**, so frames shrink. Fuller frames would need a slice that does not shrink to span several.
- **The planner** is told encoded bytes where a chunk exists, and otherwise the job's ratio over its last 4 MB. The leader's window is divided by the same ratio.
- **A host that is short of CPU** has its job send raw. We first let it say so only in its own messages. In a ring those go to one
  neighbour and its chunks come from the other, so now it tells the leader, which tells the rest. This is tested with a false clock only.
- A leaf's chunk used to be borrowed from `src`. Now it is a frame, held until acknowledged, so a host may hold a window's worth more.

## Measured

`larkspur.json` at scale 1/10 on an idle machine, but with 2 s between steps in place of 22, and one run of each: 10 steps at the commit that
added the codecs, and 12 steps after the planner's change in [rounding.md](rounding.md). `make bench BENCH=codecs` does it in full.
CPU is seconds for each GB of any site's gradient: of one step in the first runs, and the mean in the second, which include other changes.

| | mean, s | worst | GB on links, a step | CPU: hosts, relays | second: mean | worst | CPU | must be |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| raw | 2.74 | 3.05 | 3.35 | 9.4, 13.8 | | | | |
| **lossless** | 2.38 | 2.56 | 2.88 | 8.4, 11.2 | 2.38 | 2.71 | 10.0, 13.3 | 2.5 |
| lossless, unchecked | 2.40 | 2.63 | 2.88 | 8.8, 12.0 | | | | |
| lossless bf16 | 2.13 | 2.36 | 2.45 | 8.4, 9.6 | | | | 2.2 |
| int8 | 1.37 | 1.58 | 1.09 | 4.2, 5.7 | **1.33** | 1.46 | 5.1, 6.7 | 1.3: missed |
| int4 | 1.09 | 1.22 | 0.67 | 3.1, 3.8 | **1.06** | 1.16 | 4.1, 4.8 | 1.05: missed |
| int4, unchecked | | | | | 1.06 | 1.16 | 3.4, 4.7 | |
| random bits, lossless | | | 3.35 | | 2.682 | 2.78 | 10.8, 15.6 | 1.02 x raw |
| random bits, raw | | | 3.35 | | 2.677 | 2.84 | 10.3, 15.4 | |

We expected compression to cost the hosts CPU. Within this noise it does not: a byte costs more to send than to compress.
