# Groups that move

A job may call some of its groups *dealt*. After each step, every site's first host deals them anew, and a host that has held the job up gets fewer.
A deal has one writer and holds only for a view and a commit, so it needs no agreement of its own. We chose that over putting it in the vote or in an opening,
because it is then made from the whole of the step that has just ended, and no step waits for it.

## The problem

[On 492 machines](real-machines-with-capacities.md) each of the worst steps waited for one host that had lost 70% of its time. It was already a leaf, and [adders](adders.md) take away only what a host does for others.
Its own input and result can shrink only if its share does.

## The design

- **When** (`host/collective/dealing.go`). A host's report leaves with its vote, and a site's deal with the site's. Each dealer passes all the deals to its hosts, a wide-area delay before the outcome.
  `Begin` waits for them, in case. In the simulator, 200 steps of `chatter` with no gap took 0.258 s dealt and 0.259 pinned.
- **Faults.** An abort changes nothing. A new view goes back to the listed hosts, since a host that has restarted knows no other deal. It can ask where the groups were (`LastDealt`), to fetch its results.
  Hosts that disagreed could only hang or abort: a chunk is taken only from the host that its receiver believes to be the member. A host that waits for a deal opens the next step, or a dead dealer would stop the job with no abort.
- **A message that is a step ahead** is taken if its group stays in either outcome, and otherwise refused. So a job in which nothing moves refuses no more than a pinned one.
- **A group that moves** loses its opening everywhere, and its residual at that site.
- **Whom** (`host/deal/dealer.go`). [The manual](../docs/dealt.md#when-groups-move) has the rules. A slow host keeps its first groups, since leaders assign in order, and its last would otherwise begin at the step's end.
- **PyTorch.** Each rank has a dealt group beside its own, and every sum of floats from 256 KiB takes it. To go by "is this DDP's bucket" would be wrong: under `join()` a rank answers buckets with plain calls.
  An empty sum keeps each one's place in the pinned group 0, so that unlike calls still fail at once. News of a move counts as a result that a rank has seen, so an agent's restart never takes back a step that has used one.

Considered and not built: the deal in the ledger (wills, notes and settlements would all carry it, and they are stored); the deal as an opening, as adders.md sketched (it is then a step older, or else on the vote's path);
one deal for all sites (columns would stay whole, but with a slow tenth at each of six sites, half of them are slow).

## What it gains

Mean sync in seconds, first step included. Real processes ran alternately on 32 cores, and every step was verified. The least time is 1.29 s when dealt, but for the last two rows.

| Real processes | Pinned | Dealt | Least, pinned | Commit, and what ran beside it |
| --- | --- | --- | --- | --- |
| `two-slow-hosts` | 3.65, 3.49, 3.37 | **2.33, 2.39, 2.15** | 2.59 | 3bd9973d; these four together, six steps |
| `stolen-for-long` | 3.45, 3.13, 3.35 | **2.54, 2.57, 2.53** | 1.86 | |
| `stolen-host` | 3.21, 2.95, 2.95 | 3.38, 3.09, 2.93 | 1.70 | |
| `noisy-tenth` | 4.35, 3.18, 3.15 | 3.37, 3.29, 3.15 | 1.5 | |
| `stolen-host`, four steps | 2.79 to 3.13, in six runs | 2.58 to 2.95 | | a7b01b07; two at a time |
| `hot-shards` | 2.37, 2.39, 2.39 | 2.52, 2.53, 2.43 | 1.29 | f12b2048; beside `eight` |
| `eight`, five steps | 3.90, 3.82, 3.69 | 3.87, 3.93, 3.84 | 2.60 | |
| `larkspur`, four steps | 2.46, 2.47, 2.44 | 2.46, 2.49, 2.50 | 1.67 | alone |

In the first four rows the machine's own host took cores, most of all in the first pinned run. `two-slow-hosts` takes 3.5 s in its first step, and then 1.8 to 2.6.
**`stolen-host` and `noisy-tenth` gain nothing, and cannot:** another host is slow in every step. `stolen-for-long` is new, and has the same hosts stay slow.
In the last three rows nothing moved, but for 66 groups in one run of `eight`. Dealt is 1 to 5% slower there by the means. That is within the steps' spread, and was not traced; 72 simulated pairs of `hot-shards` differ by -0.02 ± 0.02 s.

| The simulator, 32 steps, on 02296974, before the last fix below | Pinned | Dealt | Groups that moved |
| --- | --- | --- | --- |
| `two-slow-hosts` | 3.22 | 1.99 | 350 at once, and 20 to 55 more later |
| `stolen-for-long` | 3.04 | 2.34 | 35 for each slow host, and then up to ten a step |
| `stolen-host` | 2.55 | 2.58 | 40, twice, for nothing |
| `noisy-tenth` | 2.78 | 2.77 | about 90, three times in 32 steps |
| `hot-shards` | 2.22 | 2.21 | none: its largest shard is most of the busy host's load, and adders do the rest |
| `eight` | 4.32 | 4.31 | none: its slow hosts keep up as leaves |
| `larkspur` | 2.35 | 2.35 | none |
| `full-hosts`, on a7b01b07 | 4.73 | 4.77 | none |

DDP, with 4 MB of gradient, on three sites of two hosts of two ranks and four cores in all. Seconds for a backward pass:

| | `BRAID_DEALT=0` | By default |
| --- | --- | --- |
| one host has a card of 12 Mbit/s, eight steps | 1.63, 1.61, 1.63 | **0.60, 0.60, 0.61**: 1.7 in the first step, then 0.44 |
| no host is slow, twenty steps | 0.431, 0.439, 0.441, 0.444, 0.439 | 0.450, 0.456, 0.460, 0.428, 0.443 |

The ranks' sums inside a site did not pass that card. On a host whose processors are stolen they would be slow too, unless GPUs make them.

## What failed

- **Moving whenever a host had met its limit** (b4b61ffe). In the simulator `eight` took 4.36 for 4.23, with steps of 5.4 to 6 s when a host that had been given more became slow in its turn. `noisy-tenth` moved 100 to 400 groups in every step, for nothing.
  Asking that a host be late even as a leaf, and twice, ended both. It costs one more slow step when a spell begins.
- **Taking a host that had met no limit at the most that it had carried** (2d6d4bef). Those that had more then got more. In the dealer's own test, a changing slow tenth took twice as long as pinned.
- **Taking such a host for a fast one** (1a472be2). In one world of four, a host of `full-hosts` missed its limit in one step, was given its siblings' groups, and the next six steps took 6 to 7.8 s for 4.7.
  A dealer now remembers each host's last limit, counts the rest as alike where most have met one, and takes groups back from a receiver that meets its own.

## Not explained, and left

- Two dealt runs of `stolen-host` had a fourth step of 4.7 and 5.0 s, where pinned ones had 2.6 to 2.9. The machine was crowded, and the last fix above was not in. Six later runs had 1.9 to 2.8.
  A guess, not tested: a leader sizes its window by its first waiting group, and with mixed columns may give a slow one a fast one's window.
- A step that passes a slow host only about ten chunks hides its queue in socket buffers, and the host may not be found for twenty steps.
- Nothing ran on real machines or on GPUs. How long spells of stolen time last there decides the gain, and is not known.
- With the site's own backend, shards that have moved make its table twice as large. An all-to-all would not.
- Elastic jobs are pinned, since their state is fetched by group.
