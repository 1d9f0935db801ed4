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

A send is a stream, which follows the controller's routes. On Larkspur at 1/100, even 100 MB took up to 2.2 times the floor. We first guessed at the stream's windows, but more credit and no limit on reordering changed nothing.

The plan did list the long paths, and nothing was ever in flight on them. The last chunks of a burst avoid a path that would deliver them later than waiting for a short one. A stream held at most 1 MiB that it had not sent,
50 ms of its rate, and an agent writes in small pieces. So its burst always seemed about to end. Once it held more, the two windows that had been cleared became the limit.

| Virtual, over the floor, dial included; four pairs, six calls each | 100 MB | 30 MB |
| --- | --- | --- |
| before | 1.49 to 2.21 | 1.92 to 2.40 |
| 64 MB of credit, and no limit on reordering | 1.41 to 2.17 | |
| it holds 8 MB | 1.46 to 2.08 | 2.01 to 2.85 |
| it holds 0.5 s of its rate | 1.38 to 1.67 | 1.89 to 2.01 |
| and may be 1 s ahead of a gap, not 0.5 | 1.25 to 1.42 | 1.66 to 1.94 |
| and its window opens sooner | 1.24 to 1.35 | 1.66 to 1.75 |
| **and it holds 0.3 s** | 1.21 to 1.35 | 1.42 to 1.73 |

On another stretch of the traces, six pairs' 100 MB went from between 1.38 and 2.07 to between **1.19 and 1.40**; on `steady.json` from 1.40 to 2.44, to 1.22 to 1.44. The limit is 1.5.
It is **still missed** on `gusty.json` (1.43 to 1.79, from 1.68 to 2.03), and at 30 MB (1.40 to 2.00), whose floor is about a second and leaves out every delay.

| Real processes, on a busy machine; the ranges of three runs in turn | before | after |
| --- | --- | --- |
| three sites of 200 Mbit/s, 64 MB on an open stream; a round trip and two paths take 1.38 s | 2.06 to 2.16 s | 1.54 to 1.56 s: **1.12** |
| the first message, with its dial, on links that nothing has used | 2.67 to 2.86 | 2.20 to 2.22: **1.60** |
| Larkspur at 1/100, 100 MB on an open stream | 7.84 to 9.04 | 4.40 to 5.32 |
| the first | 10.6 to 10.8 | 6.12 to 6.25 |

Two forms were dropped. Allowing any stream its own second of reordering, lone or not, saved a rule, but sixteen streams on `head-of-line.json`'s links at 1/8 then held 38 MB out of order, not 25 (means of eight peaks).
With the rule it is 13.5 against 13.9, over 24 bursts. 4,000 streams at 1/20 end 7% sooner, and their mean peak has doubled, to 9.5 MB; the highest is 18 against 17.
And opening every stream's window faster left one of 36 on a crowded thin chain with nothing for a minute. So only a reader that is fast gets the head start.
