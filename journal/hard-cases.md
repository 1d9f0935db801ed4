# The hard cases, after capacities and detours

[The table of 492 machines](where-the-time-goes.md) blamed full relays and the last hosts. This times the first answers to that together, on real processes: [relays' capacities](full-relays.md),
[hosts'](host-capacity.md), [detours](detours.md) and [lanes' ways](ways.md). Each of those files says what its change gains alone.

Mean sync in seconds, on 32 virtual EPYC cores, timed alternately with bfd7c2bb, and every step verified. All but `larkspur` ran three or four at a time, and the machine's own host took cores during the first run.

| Scenario | Least | Limit | bfd7c2bb | After | Commit |
| --- | --- | --- | --- | --- | --- |
| `larkspur`, four steps | 1.62 | 2.2 | 2.49, 2.39, 2.42 | 2.37, 2.41, 2.43 | fa5d22f2 |
| `larkspur`, six steps | 1.62 | 2.2 | 2.37, 2.41, 2.39 | 2.43, 2.47, 2.43 | 989bf612 |
| `full-relays-wide` | 1.76 | 2.7 | 12.23, 13.96, 11.78 | 3.23, 3.06, 3.21 | c7e081c0 |
| `full-hosts` | 3.43 | 4.3 | 5.99, 6.04, 5.94 | 6.20, 6.26, 6.74 | c7e081c0 |
| `two-slow-hosts` | 2.59 | 3.4 | 7.08, 7.05, 6.72 | 3.97, 4.12, 3.94 | c7e081c0 |
| `noisy-tenth` | 1.6 | 2.5 | 4.01, 3.94, 3.90 | 3.49, 3.46, 3.93 | c7e081c0 |
| `relay-only-site-1g` | 1.90 | 2.4 | 8.88, 8.77, 8.66 | 2.67, 2.49, 2.46 | c7e081c0 |
| `steady`, on Dublin and Seoul | 1.10 | 1.8 | 6.66, 6.63, 6.20 | 1.84, 1.89, 1.78 | c7e081c0 |
| `blinking-link-of-six` | 1.34 | 2.3 | 4.59, 5.48, 6.12 | 2.43, 2.47, 2.44 | c7e081c0 |

No limit holds in all three runs. `hot-shards`, `swings`, `metros`, `eight`, `fragments` and `sixteen` were not timed again on real processes.

## What got worse

- **`larkspur` is about 2% slower,** mostly in its first step, and used 9% more CPU by the median. Hosts' slow start is in that step; that it is the cause is inferred.
- **`full-hosts` gains nothing, and is 3 to 13% slower.** The simulator gave 4.8 s, so trusting it was a wrong guess. The difference has not been traced, and is the first thing to trace.
- **`noisy-tenth` took 3.30, 3.33 and 3.29 on fa5d22f2.** Since d1a0c307 a host forgets a young measure when its relays are full. That may be the cost, but it was not timed alone.

## What stands in the way

- `two-slow-hosts` takes about 5 s in its first step and 3.5 in later ones: the first is dealt out before anything has been measured.
- A slow host is already a leaf. Since these runs, [its siblings add for it](adders.md).
- The commit is unchanged, and is part of every figure.

## Not explained

One step of `larkspur` took 9.39 s on an idle machine. Its record was not kept, and 30 later steps had none like it.
