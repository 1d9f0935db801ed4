# Keeping a full host's card busy

A host whose card was full lost a third of a step, and [the simulator did not show it](host-capacity.md#what-stands-in-the-way). Tracing real processes found six causes, none of them in the trees.
Each was one mechanism mistaking a full host for something else: a full lane, a lossy relay, a dead one, or a lost chunk.

## What the trace showed

A build that logged each packet at the emulated cards, each frame at both ends of its port, and each slice's trees, sums and result.

| Seen | Cause | Now |
| --- | --- | --- |
| A host that was full inward sent at 40 to 60% of its card, with 3 MB queued | Credit came behind up to 320 kB of chunks in each connection: 250 ms at the 90th percentile, for a window of 25 ms | The host reckons what the lane has sent since (`access/credit.go`). A slow port writes one chunk at a time, and its kernel holds 4 ms (`lan/ahead.go`): about 100 ms |
| 1,200 to 1,600 messages rerouted in a run of `full-hosts`, and trunks narrowed | Relays were accused of losing 0.3 to 2% of their packets. Their hosts' cards had dropped them | Losses to a host do not count while that connection has a queue |
| Relays taken for dead, and all that was in flight sent again | TCP rests for 200 ms and more after a loss, and a host waited for 250 | A host whose own card is full waits for 750 ms, and none while it has answers to read |
| A slow host received at 35% of its card for 2 s | One of its four connections was a second behind, so every sender had two chunks a round trip | Senders keep in flight what it has lately taken, from 2 s on (`transport/lag.go`) |
| In its first step it took in 19 MB, where 13 would do | It needed 150 ms to find its queue, and its word 120 more to get out. The leader's timer had opened the whole window 70 ms before | It finds the queue in two samples, by Little's law (`access/progress.go`). The leader waits for word from every member |
| [On real machines](real-machines-with-capacities.md), nearly every resend was needless | A few chunks in a thousand are late, which no mean shows | A needless timeout lengthens its path's, up to twice (`Path.Overdue`) |

The simulator had missed the first five because its connections put control frames first, its cards drop no segment, and its ports knew their wait at once. Ports now put control frames first too, and
both find their queues by the same samples. Those also see bytes that the kernel has and the process has yet to read, which is how a host that is short of processors falls behind.

## What it gains

Mean sync in seconds on real processes, first step included, on 32 idle cores. The three scenarios ran side by side, alternately with `9915f0c4`, and every step was verified.

| | Least | Limit | `9915f0c4` | `62a07f98` |
| --- | --- | --- | --- | --- |
| `full-hosts` | 3.43 | 4.3 | 6.10, 6.17, 6.29 | 4.90, 4.93, 4.86 |
| its messages sent again | | | 1,628, 1,315, 1,273 | 54, 35, 106 |
| `two-slow-hosts` | 2.59 | 3.4 | 4.00, 4.04, 3.87 | 3.67, 3.74, 3.87 |
| `noisy-tenth` | 1.6 | 2.5 | 3.27, 3.44, 3.57 | 3.32, 3.31, 3.24 |

No limit is met.

Later commits were timed only in the simulator. From `480ea239` to `391369b5`, `larkspur` took 2.31 and 2.32 s, `sick` 2.35 and 2.32, and `stolen-host` 2.83 and 2.82 (twelve steps each).
The rate of one fast host was not timed again.

## What got worse

**`crowded` is 6% slower in the simulator:** 3.77 s for 3.56, over 16 worlds of three steps, with errors of 0.05. Its first step takes 3.95 for 3.61.
With no slow start it takes 3.64, so waiting for word is most of that. Without reckoned credit it takes 3.74, without the order by age 3.74, and without the longer timeouts 3.67 (12 worlds).
Probably members' words are late behind the tenants' queues, and the leader waits for as long as a slice's trip and 300 ms. A shorter bound while no host has met a limit was not tried.

## Each change alone

`62a07f98` has a switch for most, in the variable `BX`. Real processes here had six cores of a busy machine, and most figures are one run of three steps, so differences under 0.15 s say nothing.

| Change | Measured on | Without | With |
| --- | --- | --- | --- |
| reckoned credit and short kernel queues, together | `full-hosts` with half the hosts, real | 5.76 | 5.14 |
| no relay is blamed for a host's card, and no measure from a step's end | `full-hosts`, real | 5.71, 1,887 resent | 5.37, 359 resent |
| no window of two chunks | first step of `two-slow-hosts`, real | 5.09 | 4.21 to 4.48 |
| two samples, and a leader that waits for word | the same | 4.21 to 4.48 | 3.71 to 4.14 |
| a window that then opens over a second | first step of `full-hosts`, simulated | 6.04 | 4.94 |
| a window of 1.5 times a straggler's pace, not 3 | `two-slow-hosts`, simulated | 3.28 | 3.24 |
| chunks wait at the host while its ports are full, the oldest slice first | the same; `full-hosts`, real | 3.27; 5.81 | 3.24; 5.65 |
| a lone slow host's measure is the mean of both ways | `stolen-host`, simulated | 3.01 | 2.82 |
| needless timeouts lengthen later ones | `larkspur` with `-stall 60ms`, simulated: bytes sent again | 4.4% | 2.8% |

Waiting for word costs `larkspur` nothing that the simulator can show: 2.23 s, and 2.25 with no slow start. The longer patience, and forgetting a measure that does not last, were not timed alone.

## What failed

- **A window that opens at once when all have spoken** (`3e806115`). A hub has little to send at first, so it kept up, and got 40% more than its share. Hence the second of degrees.
- **Beginning the slow start only once a step is large** (`62a07f98`). Real operations arrive over 50 ms, and 38% of a step had been dealt by then. The simulator submits them at once.
- **The mean of both ways for every host.** `full-hosts` took 6.37 s for 4.92: hosts that are all full then differ by how soon chunks reach them.
- **For hosts that are all full** (`3e806115`): stars, dearer hops, a larger window, results that go on before those that do not, and a longer last stretch. Each gave 0.1 s or less, within the error. A window of 3 s from the start lost 0.2.
- **Fewer statuses for a host that lags,** every 80 ms (`51a4ae98`): `stolen-host` 2.82 for 2.92, simulated, which is within the error. It was not kept. By an estimate, small frames are two in three of a host's at real rates, so it may gain more there.
- **A straggler's results ahead of all sums** (`62a07f98`): `two-slow-hosts` 3.24 for 3.26, simulated, and nothing on `stolen-host`.
- A wrong guess: that the order of a host's queues was the trouble. It is worth 1 to 3%.

## What stands in the way

- **`full-hosts`.** Each card carries about 12.0 MB each way for 10.7 of chunks: TCP's headers are 4%, tables 3%, and checkups and statuses 2 to 4%. That is 3.85 s. With the first delay and the commit it is 4.2, so 4.3 leaves nothing for a step's two ends, which take 0.5.
- **`two-slow-hosts`.** A leaf's card needs 2.8 s, its first results come after 0.3, and the commit takes 0.16. So later steps cannot be under about 3.25.
- **`noisy-tenth`** was not traced: it needs more cores than were free. It still has 400 to 500 messages rerouted in a run, from relays that do become slow.
- **Sending raw** is as it was. A host says so only when slices take half of its processors, and on real machines all of Braid took 15%. Whether it ever did so there is not known.
- No throttle could be deleted. The window for a peer that lags is still what keeps a stream to a very slow host from filling a link.
