# A fused adder and codec

The adder makes a sum in one pass, and the lossless codec moves mantissas between tensor and frame in one. Every check stays, results keep their bits,
and every code keeps its length. A full slice costs 0.57 of bfd7c2bb's in f32, and 0.50 in bf16.

**The aim was a busy host at 0.7 of bfd7c2bb's CPU for a GB. This gives 0.94.** Slices were about a quarter of a host, so no change to them could have given 0.7.

## The limit

One core reads cold memory at 0.07 CPU-s/GB here (the hash of a cold slice), and a busy host's tensors and frames are all cold. In f32 a frame is 0.84 of its slice.

| f32, CPU-s for a GB of tensor | Cold passes that cannot be avoided | Limit | bfd7c2bb | Now |
| --- | --- | --- | --- | --- |
| leaf | input, frame out: 1.84 | 0.13 | 0.34 | 0.23 |
| root of two terms | input, frame in, result, frame out: 3.68 | 0.26 | 0.92 | 0.50 |
| receiver | frame in, result: 1.84 | 0.13 | 0.28 | 0.16 |

A root also works in cache: on three hashes, the check of its result, the repeat, and the sieves each way. In bf16 it is at three times the limit,
and bound by its count of vector instructions: a check takes every element to float64, and the sum is rounded three times.

## What each change gains

`go test ./internal/host/codec -run '^$' -bench Cold -sample FILE`, with gradients of a small GPT at step 150. Figures are CPU-s for a GB of tensor, each the median
of five alternating runs on one core of a virtual AMD EPYC (Zen 5) with a load near 100. Most runs were within a fifth of their median, so the columns for stages that a change does not touch show the noise.

| | bfd7c2bb | Adder alone | Codec alone | Both (worst run) | AVX2: bfd7c2bb, both |
| --- | --- | --- | --- | --- | --- |
| f32, 56 KiB: leaf | 0.34 | 0.36 | 0.20 | 0.23 (0.23) | 0.40, 0.28 |
| root | 0.92 | 0.73 | 0.65 | 0.50 (0.52) | 1.05, 0.63 |
| receiver | 0.28 | 0.28 | 0.14 | 0.16 (0.17) | 0.31, 0.18 |
| bf16, 56 KiB: leaf | 0.46 | 0.45 | 0.34 | 0.32 (0.33) | 0.54, 0.40 |
| root | 1.68 | 1.02 | 1.34 | 0.76 (0.77) | 1.85, 1.13 |
| receiver | 0.34 | 0.35 | 0.16 | 0.17 (0.17) | 0.37, 0.25 |
| f16, 56 KiB: leaf | 0.70 | 0.69 | 0.51 | 0.46 (0.48) | 0.87, 0.64 |
| root | 9.30 | 1.40 | 9.80 | 0.97 (1.02) | 9.71, 1.45 |
| receiver | 0.48 | 0.49 | 0.28 | 0.28 (0.29) | 0.60, 0.39 |
| f32, 4 KiB: leaf | 0.90 | 0.97 | 0.65 | 0.73 (0.79) | |
| root | 2.09 | 1.92 | 1.53 | 1.31 (1.42) | |
| receiver | 0.59 | 0.64 | 0.34 | 0.35 (0.36) | |
| bf16, 4 KiB: leaf | 1.20 | 1.14 | 0.91 | 0.95 (1.01) | |
| root | 2.72 | 2.33 | 2.10 | 1.80 (1.93) | |
| receiver | 0.65 | 0.67 | 0.36 | 0.38 (0.39) | |

The portable code is still far slower: a root costs 5 to 7 in f32, as before, and 17 in bf16, from 26. There are no kernels for arm64.

In whole runs, with only these packages changed, a host's CPU-s for a GB on the links were as follows. Runs alternated, the type was f32, and every step was verified.

| | bfd7c2bb | Both | Medians' ratio |
| --- | --- | --- | --- |
| `bench/costs.py --shapes busy`, 32 idle cores | 4.11, 4.29, 4.18 | 3.95, 4.17, 3.83 | 0.94 |
| a third of its rate, three busy cores | 3.56, 3.47, 3.29 | 3.29, 3.24, 3.18 | 0.93 |

The ranges meet, and the first table predicts 0.90. Whole runs in bf16 outlasted the time given to them, so there is no figure.

## The adder

One kernel reads each term once, and adds, divides, rounds, looks for overflow and accounts for its rounding in registers. A divisor that is a power of two becomes a product,
which has the same bits. `kernels_amd64.h` has the body once, for three types and both instruction sets.

The account of the rounding must not share the adder's method, or a fault would explain itself. In bf16 the adder breaks ties by the last bit, and the account rounds up and then back to even.
In f16 the account had the processor's only instruction, so the adder rounded in Go, one element at a time. The account now rounds by adding and subtracting a large number, and that is most of the gain in f16.

The repeat is a second call on the terms in memory, compared block by block. The check of the result is still a pass of its own over what was stored. Taking either from the adder's
registers would save a pass, and would no longer check the store.

## The codec

A study's prototype added a kind of section and shared sieves among sections. It saved hosts 18% on a Xeon, for 0.1 to 0.4% more bytes, in f32 on AVX-512 only. Links are the main job's limit, so this design
keeps every length, and only reorders bytes. On 150,000 drawn inputs the lengths were those of bfd7c2bb.

| Step, in order | f32 at 56 KiB: leaf, root, receiver |
| --- | --- |
| random planes go straight to the frame, and are merged from it | 0.35, 0.57, 0.14 → 0.31, 0.56, 0.12 (chunks warm) |
| a sample is counted in assembly | 3.3 → 1.3 µs a slice |
| a sieve's codes lie in rows | sifting 1.7 → 1.5 µs, which is within the noise |
| the next section is fetched between sieves and during the merge | 0.28, 0.70, 0.28 → 0.25, 0.56, 0.18 |
| the first section of a code is fetched at the start | → 0.25, 0.52, 0.15 |
| one line of every page is fetched at the start | → 0.21, 0.48, 0.15; at 4 KiB 0.78, 1.64, 0.44 → 0.69, 1.21, 0.31 |
| the same before a result is hashed again | 0.072 → 0.065 for that hash |

## Wrong guesses

- **That the copies were the cost.** Removing them gained little, as [wider-kernels.md](wider-kernels.md) foresaw: the miss moved into the kernel. With cold chunks the receiver grew
  worse, from 0.25 to 0.27, since four short streams defeat the processor's prefetching. The gain came from fetching while computing.
- **That a chunk is warm when it is decoded.** The benchmark assumed so. A host's profile showed the decoder stalling on a plane's first byte, so the benchmark's chunks are now cold.
- **That counting a sample waited on its counters.** Eight counters for each symbol, in Go, gained nothing: it was bound by its count of instructions.

These few-line variants gained nothing, and were not kept: fetching each plane 512 bytes ahead in the merge, 256 bytes of each page, one line of each KiB (worse), 4 KiB between sieves,
and skipping the product for terms of weight one. Widening and packing bf16 by shuffles gained 4% of a root, and stays.

## What stands in the way of 0.7

A busy host's samples, without its trainer, on three overloaded cores, before the fetching was added:

| | % |
| --- | --- |
| AES-GCM, which has no VAES in the standard library | 14 |
| switching threads, which the overload inflates | 14 |
| the codec | 10 |
| three cold hashes of `src` and `dst` | 6 |
| adding and checking | 4 |
| the copy of each frame into a batch | 2 |
| all other hashes | 2 |
| sockets, the runtime and the transport's logic, no function over 3.2 | the rest |

So the rest must come from the cipher, and from the cost of each frame and wake-up.
