# A calendar for a step that is all start and end

**Decision.** A step that takes the links under 0.4 s gets trees, and a time for each of their edges, from a calendar that books links by slots of time. Larger steps keep the plan's mix.
`fragments` gains 0.06 to 0.1 s of 0.7. **`larkspur` and `sixteen` gain nothing, from this or from anything else tried here, and no limit is met.**

Figures are simulated unless marked, with one standard error of paired steps. `scripts/study.sh NAME -account 60ms` prints the accounts.

## The account

Seconds of the whole network. `larkspur` and `steady` are at 1/40, with 4 relays and 2 hosts a site and gaps of 4 s; `fragments` is at 1/5, with gaps of 0.5 s. All are b3971682.

| | `larkspur`, 32 steps | `steady`, 16 | `fragments`, 64 |
| --- | --- | --- | --- |
| chunks, once | 1.613 | 1.229 | 0.139 |
| packets' headers | 0.073 | 0.056 | 0.007 |
| parity | 0.040 | 0.036 | 0.015 |
| repairs, resends, control and probes | 0.024 | 0.013 | 0 |
| idle, until 0.72 s | 0.096 | 0.05, with the next row | |
| idle, in mid-step | 0.044 | | 0.10, until 0.24 s |
| idle, in the last 0.72 s | 0.295 | 0.185 | 0.17 |
| commit | 0.159 | 0.170 | 0.156 |
| **step** | **2.334** | **1.737** | **0.587** |
| least | 1.714 | 1.318 | 0.227 |

- **The shape of a large step's schedule costs little.** On steady links 0.24 s is idle, of which about 0.09 is the last chunks' flight. The other 0.2 s of `larkspur`'s 0.44 comes with its swings.
- In its worst steps a link had grown and was believed at 0.2 to 0.6 of the truth for a second or more, or had fallen to a quarter with 0.3 s of chunks bound to it.
- We traced the last slice of 30 steps. In 26 it waited 0.12 to 0.66 s in one host's queue, 20 times as a result, and in seven it waited for a repair. A hop on a full link took about 45 ms beyond its delay.
- **`fragments` is limited by its schedule.** Links to Oregon and Virginia were idle for most of it: the plan has them carry inner sums and results, which come late.
- `eight` takes 3.19 s with no slow machine, after a first step of 3.45. With them, the groups that have a slow host end 0.3 s after the rest.
- In `sixteen` the weak sites' downlinks idle for the first 0.4 s, and their uplinks for the last 0.65. That is one slice's trip, of about six hops.

## The design

`host/schedule/calendar.go` cuts the step into 20 slots and 256 parts. A pipe's price in a slot is the eighth power of its use. Each part in turn moves each rank to its cheapest parent, with every edge free to take another slot,
and then tries another root. After each pass the slots are shortened or lengthened. A host queues chunks by their slots, and never holds one back for its slot.

It needs no new agreement: the [opening](openings.md) already brings trees a step ahead, and now covers the whole step. A leader drafts it in tasks of 0.2 ms, after the step's own.
For six sites the first draft takes 60 ms of a processor and later ones 20, about once a second; for sixteen, 0.5 s and a third of that, every 6 s. The controller could do that once for all leaders, but a job would then lose it with the controller.
The first two steps have none. Nor do jobs with prices, with two sites or over sixteen, or steps of under 7 MB; those keep the older opening.

## What it gains

Every real step was verified. The first two rows are from 32 idle cores, in the benchmark's shapes, on 5656df86, which has others' changes of the day too.
An earlier timing there showed nothing either way: the machine lost a quarter to a third of its time to other tenants, and both builds took 0.9 to 1.3 s.

| Real processes, alternately | b3971682 | After |
| --- | --- | --- |
| `fragments`, its 14 steps before any fault; the limit is 0.46 | 0.69, 0.69, 0.67 | 0.64, 0.63, 0.60 |
| `eight`, five steps, and their worst; the limits are 3.3 and 4.0 | 4.03, 4.06, 3.81; 4.95, 5.65, 4.37 | 3.76, 3.94, 3.81; 4.05, 4.92, 4.17 |
| `fragments` at 1/25 on 8 cores of a busy machine, 14 steps, twice | 0.68, 0.72 | 0.59, 0.59 |
| all 50 steps with their faults: mean; worst | 0.71; 1.01 | 0.61; 1.10. With the last row below, 0.62; 0.97 |

| Simulated; the first two steps, which gain nothing, are included | Before | Change |
| --- | --- | --- |
| `fragments`, 64 steps; later steps go from about 0.56 to 0.48 | 0.587 | -0.060 ± 0.007 |
| 0.1 of its bytes; 0.28; 1.8; 2.8 | 0.384; 0.427; 0.760; 0.933 | -0.002; -0.016; -0.043; -0.028, within ± 0.013 |
| with gaps of 8 s, so that the calendar is stale; and 2.8 times the bytes | 0.743; 1.067 | -0.052 ± 0.019; -0.014 ± 0.015 |
| not tuned on, with steps of about that length: `cloud`; `eight` with no faults; `sixteen` | 0.634; 0.487; 1.042 | -0.07; -0.09; -0.08 |

| Each part alone, on `fragments` | Gain |
| --- | --- |
| the prototype (482c294c), with 1,024 parts and 32 slots | 0.073 |
| its trees without their times; with chunks ordered by hops to go instead | 0.040; 0.048 |
| 256 parts and 20 slots, which was kept; 128 parts, with four passes | 0.071; 0.014 |
| results may take a holder's idle link, as in a large step | 0.032 |
| earlier deadlines for the sites whose votes take longest (13f23c3f) | 0.006 less than without: the commit is 0.013 shorter, and the results later |
| drafts three times as often; twice as long | within 0.003 |
| a calendar is given up once a link is down or has collapsed | not timed alone. The second step after a cut took 0.74 for 0.82, in one real run each |

## What failed on large steps

`larkspur`, 48 or 72 steps, unless it says otherwise. Each is behind the variable `BX` in its commit.

| | Seconds | In |
| --- | --- | --- |
| the whole step from one calendar, on `steady` | +0.034 ± 0.021 | 482c294c |
| slices of 19 KiB, not 56; on `sixteen`; on `eight` | +0.012 ± 0.011; +0.025 ± 0.024; +0.004 | 87587027 |
| a calendar for the first 0.15 s; on `sixteen`, for 0.2 s | +0.004 ± 0.010; -0.007 ± 0.039 | f3d591e4 |
| a calendar for the last 0.2 s | **+0.108 ± 0.017** | f3d591e4 |
| the leader moves each slice's edges by a ledger of the table's backlogs and of what it has dealt since; three settings | +0.001, -0.013, +0.011, all ± 0.013 | 7c9a7f7e |
| detours over narrower links that have little backlog; and with no margin | +0.006; -0.010, ± 0.010 | 7c9a7f7e |
| once all is assigned, detours that begin on an idle link, with the table's backlogs aged | -0.023 ± 0.007 | 8b95afd1 |
| that: in mid-step too; with a low toll for results; bolder; with less parity; with more for less long | -0.008; -0.002; -0.011; -0.011; +0.019, ± 0.01 | 8b95afd1 |

We had expected the calendar's ending to be the prize. But it knows nothing of the links' backlogs, and the plan's correction for those in the last 0.2 s turns out to be worth more than any shape.
The one gain was the best of six like settings, and its neighbours kept half of it or less, so it was not kept. With no controller at all the step takes the same time (+0.004 ± 0.021): no way of choosing trees that we know is the limit.

## Slow hosts

**The worst step of `eight`, 6 s, was a stale offer.** A host that its [adders](adders.md) had relieved stopped asking them for their room, while its leaders went on naming them for a minute. One that became slow meanwhile got both hosts' work.
A host now asks for as long as it has a limit, and a leader names no sibling whose chunks the table shows queueing.

| `eight` | Mean | Worst |
| --- | --- | --- |
| b3971682, 20 steps | 3.80 | 6.15 |
| it goes on asking: 20 steps; 15 more | 3.74; 3.77 | 4.58; 4.81 |
| and no adder that lags: those 15; 28 | 3.71; 3.72 | 4.22; 4.46 |

These were not kept (16bb3e4e). Errors are 0.03 to 0.05 for `eight`.

| | `eight` | Elsewhere |
| --- | --- | --- |
| a larger window for groups that are behind | 3.65 | `noisy-tenth` +0.14 ± 0.17 |
| a host's queue, from the table, counts as load | 3.66 | `noisy-tenth` +0.08 ± 0.10, `full-hosts` +0.13 ± 0.08 |
| a slow host gets three quarters of its capacity, though links bind | 3.71 and 3.74, worst 3.97 and 4.26 | `noisy-tenth` +0.16 ± 0.08, with other changes of the day |
| no adders | 3.69, worst 3.86 | `noisy-tenth` +0.01 ± 0.04 |
| no slow start | 3.66 | `noisy-tenth` +0.13 ± 0.07 |

**`crowded` is not slowed by the slow start,** as far as eight worlds show: its first step takes 3.35 ± 0.06 s with it and 3.40 without. Every member had spoken after 0.22 to 0.43 s, before the timer. Its slowest step was the second, 3.9 s, which was not traced.

## What stands in the way

- **`larkspur`.** Bytes and the commit come to 1.91 s, and steady links' two ends to 0.24: 2.15 for these steps, whose least is 1.71. So 2.2 needs most of the swings' 0.2 s. Finding a link that has grown, and fewer headers, are what we would try next.
- **`fragments`.** The calendar itself ends at 0.31 s, and the commit takes 0.16. Real processes add about 0.07 where they have the processors.
- **A calendar goes by the links alone.** Its trees are fitted to hosts that are known to be slow, but one that becomes so keeps its part for that step and the next.
- **`chatter`** takes 0.25 s simulated: its largest groups are over their equal shares of what goes direct. Its 4 MB get no calendar.
- **A host that has just become slow** is measured after 0.9 s in `eight`, since a young measure is never under what it carried in the last 0.6 s. By then it has a second of chunks too many.
- **A slow leaf receives nothing for 0.3 s.** As the root of the first 0.15 or 0.3 s of slices, with one child, it receives after two hops. But `two-slow-hosts` then took 0.025 ± 0.009 and 0.09 ± 0.04 s longer than its 3.23 (05824f95), probably since the host's last sum leaves no sooner.
