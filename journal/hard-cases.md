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

## After adders, credit by reckoning, bursts and swings

8b6c92a5, alternately with bfd7c2bb. Every step that ended was verified. **The machine's own host took 11 to 25% of the cores in all but the last run,** and more from bfd7c2bb, so only large gaps count.
`larkspur` and `eight` ran alone, and the rest four at a time. A star marks a run in which the emulator fell behind. Three of bfd7c2bb's first were cut off, and are means of the steps that ended.

| Scenario | Least | Limit | bfd7c2bb | After |
| --- | --- | --- | --- | --- |
| `larkspur` | 1.63 | 2.2 | 2.44\*, 2.92\*, 2.52\* | 2.41, 2.54\*, 2.36 |
| `eight`, five steps | 2.60 | 3.3 | 4.66, 4.48, 4.56 | 4.16\*, 3.82, 4.11 |
| `swings` | 2.67 | 5.4 | 10.35, 11.30\*, 10.49 | 8.76\*, 9.09, 8.33 |
| `full-relays-wide` | 1.76 | 2.7 | 11.41, 13.62\*, 12.67 | 3.82, 3.55, 3.50 |
| `blinking-link-of-six` | 1.35 | 2.3 | 6.81\*, 5.18\*, 5.89 | 2.40, 2.92, 2.40 |
| `relay-only-site-1g` | 1.90 | 2.4 | 9.60\*, 10.50\*, 9.22 | 2.50, 2.78, 2.34 |
| `metros` | 1.29 | | cannot read it | 3.72\*, 3.43, 2.70 |
| `full-hosts` | 3.43 | 4.3 | 18.63\*, 10.17\*, 6.32 | 6.79, 13.77\*, 5.22 |
| `two-slow-hosts` | 2.59 | 3.4 | 15.18\*, 7.48\*, 7.27 | 4.13, 8.75\*, 3.48 |
| `noisy-tenth` | 1.6 | 2.5 | 10.48\*, 6.21\*, 3.83 | 4.33, 6.73\*, 3.19 |
| `hot-shards` | 1.29 | 1.9 | 12.49\*, 5.09\*, 3.64 | 3.14, 6.95\*, 2.38 |

The last four say nothing but for the third run. [Full cards](full-cards.md) and [adders](adders.md) have them on an idle machine.
`full-relays-wide` is slower than the 3.1 to 3.2 above, even in the quiet run; that is not traced. The worst step of `eight` is still 6 s.

3e92274a was then timed on a quiet machine: [its figures](../docs/performance.md#beside-the-least-time). `larkspur` took 2.41, 2.34 and 2.36 against 2.41, 2.38 and 2.36, which is no gain. The first step of `full-hosts` took 5.0 to 7.0 s, and later ones 4.7 to 5.3.

## After dealt groups, calendars, weights and diversions

74bc537d was timed alternately with bfd7c2bb on a quiet machine: [its figures](../docs/performance.md#beside-the-least-time). The worst steps of `eight` took 4.3 to 4.6 s, against 5.7 and a limit of 4.0.

| Misses its limit | What stands in the way |
| --- | --- |
| `larkspur`, 2.3 s for 2.2 | In the simulator: data 1.61, overheads 0.14, the commit 0.16, and idle links 0.44, half of it from their swings. [Calendars at a large step's ends lost.](calendars.md) |
| `sixteen`, 4.3 s for 3.7 | **It is 5% slower than bfd7c2bb,** and that is not traced. The simulator gives 4.04 ± 0.03 on b3971682 and 4.08 ± 0.04 now, so the cause is likely older. Half of the hosts hold their results only at 3.7 s |
| `swings`, 7.3 s for 5.4 | [News of a change takes a round trip.](diversions.md) Told the truth 0.2 s late, the simulator takes 5.9 |
| `noisy-tenth`, 2.8 to 3.4 s for 2.5 | Another host is slow in each step, so [dealing gains nothing](dealt-groups.md) |
| `eight`, 3.5 s for 3.3 | Likewise |

A run of `relay-only-site-1g` on 9ce1b185 is left out. bfd7c2bb took 2.39 s in it too, and not 9, most likely because its flags gave the third site hosts and so made that a member.
