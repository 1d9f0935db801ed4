# Trees for the other collectives

A broadcast was one chain, and all-gather and reduce-scatter were stars, all assigned at once and left to the controller's routes. On Larkspur a broadcast took longer than an all-reduce of the same size, which moves twice the bytes.
Now their slices get trees that are made for the links, a window at a time, as an all-reduce's do.

Figures are virtual, from `TestCalls`: means over the floor that the narrowest cut sets, and bytes over the least. The floor leaves out headers, delay and the commit, which at 30 MB are 0.35 of it.

| Larkspur at 1/100 | before | after |
| --- | --- | --- |
| broadcast of 30 MB | 3.26 s, 2.31; bytes 1.42 | 2.10 s, 1.51; bytes 1.02 |
| all-gather of 6 x 5 MB | 2.39 s, 2.02; bytes 1.21 | 1.77 s, 1.49; bytes 1.05 |
| reduce-scatter of 30 MB | 2.40 s, 1.68; bytes 1.22 | 2.03 s, 1.49; bytes 1.05 |

On real processes, in one run on a busy machine, that broadcast took 2.11 s and that all-gather 1.69, beside 2.86 for an all-reduce of 30 MB (medians of five).

On `steady.json` at 1/200, calls of 40 MB take 1.22 to 1.29 of their floors. With Larkspur's swings a broadcast of 30 to 50 MB takes 1.3 to 1.6, and most from Seoul. **So the limit of 1.4 holds on steady links, and not always on swinging ones.**

## Who makes the trees

The controller would need a packing for each root and kind, in every plan, used or not. The leader already makes trees when there is no controller, and [those are as good](schedule.md). So it makes these.

Its window needs to know what has been done. It counts its own results: of a reduce-scatter it has only its own part, so the parts advance together and it multiplies.
Of its own broadcast it has every result at once, so it counts acknowledgements.

## What was tried

| Broadcast of 30 MB from Oregon; from Seoul | over the floor |
| --- | --- |
| at 1/100: planned trees, which each holder may leave as in an all-reduce | 2.81 |
| **the root keeps to them** | 1.47; 1.61 |
| every holder keeps to them | 1.53; 1.59 |
| at 1/200: the root keeps to them | 1.41; 1.47 |
| **and ranks move to a parent at half the price** | 1.35; 1.46 |
| that, with backlog weighed at 0.3; with a window 1.6 times as long | 1.39, 1.41; 1.41, 1.46 |

The first row was worse than the chain. A holder takes the soonest way for each chunk, and at the root that is several of its own links, which are the limit.
From Seoul the root still sent 27% of the slices twice, before ranks could move. Pricing its links 10 to 300 times higher did not help.

## Results that only one site needs

PyTorch's `reduce` and `reduce_scatter` were all-reduces, and `gather`, `scatter` and `all_to_all` brought every part to every site: by count, two to three times the bytes at three sites, and more with more.
The engine now has them. A reduce is a reduce-scatter whose root's part is the whole. In the other three each slice goes from one member to one other, so it needs no tree and no leader, and follows the controller's routes as a stream does.

| Real processes: three sites of two ranks, 100 Mbit/s, 6 MB | bytes over the least |
| --- | --- |
| `all_reduce`, `all_gather`, `reduce_scatter` | 1.01, 1.02, 1.03 |
| `broadcast`, `reduce`, `all_to_all` | 1.06, 1.06, 1.08 |
| `scatter`, `gather` | 1.12, 1.13 |

The limit is 1.15. On uneven links detours cost more, by design. Sites of unequally many ranks, and elastic jobs, keep the old way: their shards do not line up with their ranks.

## Send

A send is a stream, which already follows the controller's routes. On three sites of 200 Mbit/s, 64 MB take 1.96 s with the dial: 1.42 of the round trip and the two paths' time.
On Larkspur at 1/100, 30 MB take 2.4 times the floor, **which misses 1.5**. We guessed at the stream's windows, but four times the credit and no limit on reordering changed nothing.
The trace shows that it uses four paths of one or two links, one of them by fits, where the floor also needs those of three. That is not mended.
