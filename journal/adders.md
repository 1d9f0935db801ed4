# Siblings add and forward

A slice's trees may name an *adder* at each site: a sibling that takes the member's place in them. The member sends it its input, exactly, and gets the result from it.
The adder has no step of its own, and is told all by the chunks that it gets. We chose that over an adder that opens the operation itself, because nothing then
depends on its caller, who may be late, may have voted, or may be waiting for the member.

## The problem

In `hot-shards` one host of each site has 43% of the bytes. All six are full, so [fitting trees](host-capacity.md) can move nothing: together they pass each slice ten times, while their siblings idle for half of the step.
And where the hosts of several well-linked sites are slow, making them leaves puts their group on the thin links.

## The design

- **Adding** (`host/reduce/adding.go`). Each chunk for an adder begins with a brief of about 35 bytes. The adder runs the member's own code (`Op.sum`, `children`, `divide`) on a map of slices, in buffers of its own.
  It decodes the input and uses it as the member would, so the bits are the same, with weights and shifts, and `codec` is unchanged.
- **Counting once.** The slots, the trees' hash and the root's check of ranks are a member's. A restarted adder is in another view, so what it held is never mixed with what it gets.
  An adder that dies after it has voted is like a member that dies while it still forwards: the step cannot end without a change of view.
- **Faults** go to the member, which cannot have voted, since it lacks that result. An adder decodes even what it only forwards, or damage would be blamed on the wrong site.
- **Asking** (`siblings.go`). A host asks the four siblings after it for their bytes and rates, and tells its leaders. It does so if it is *busy*, or if it has been at its limit for 0.5 s of this step, before the tail, and could keep the links' pace as a leaf.
  A busy host stops once a whole step has shown no limit. Nobody asks where most relays are full, since each hand-over passes one.
- **Choosing** (`adders.go`). The fitter sees the siblings' spare rate as the member's. A slice that the member has no time for then goes to whoever would finish soonest.
- **Handing over** (`handing.go`). Chunks between siblings need no credit, so inputs have a window, lest they overflow a port. They take the relays in turn, which alone gains 0.14 s (2.24 for 2.38) now that a full port holds back the other chunks.

Lossy codecs have no adders. To round the input on its way would add a rounding for each site, beyond the stated bound; to send it exactly takes four times the bytes, which is more than an adder saves.
An adder's memory is bounded as a member's slots are, by the leaders' windows, and not by the limit for early messages: two adders that each refused the other's sums would wait for ever.

## What it gains

Mean sync in seconds, first step included. "Without" is the same commit with the asking cut out. Real processes ran alternately on 32 idle cores, with gaps of 1.5 s, and every step was verified.

| Real processes | Least | Limit | Without | With |
| --- | --- | --- | --- | --- |
| `hot-shards` (6a51b05a) | 1.29 | 1.9 | 3.21, 3.29, 3.30 | **2.43, 2.37, 2.51** |
| the same, before the last two rows of the last table (184d1268) | | | | 2.53 to 2.70, in six runs |
| the same, with the hosts' new credit (73a9bb48) | | | not run | 2.53, 2.41, 2.38 |
| slow hubs, four steps (73a9bb48) | 1.29 | | 2.89, 2.89, 2.93 | 2.86, 2.42, 2.53 |

*Slow hubs* is `hot-shards` with no skew, and cards of 3.6 Gbit/s only at hosts 0 and 3 of Oregon, Virginia, Dublin and Tokyo.

| The simulator, 8 to 18 steps, on 6a51b05a | Without | With |
| --- | --- | --- |
| `hot-shards` | 2.74 | 2.21 |
| slow hubs | 2.64 | 2.16 |
| `hot-shards` with no limit on its cards | 1.92 | 1.90, but its first step takes 2.2 for 2.0 |
| `eight` | 4.25 | 4.20 |
| `noisy-tenth` | 2.81 | 2.83 |
| `stolen-host` | 2.77 | 2.83 |
| `full-hosts` | 4.74 | 4.74 |
| `two-slow-hosts`, `larkspur` | 3.280, 2.231 | the same |

Errors are 0.02 to 0.1, so only the first two rows show a gain. **Adders do nothing for `noisy-tenth`, `stolen-host` and `eight`:** their slow hosts cannot keep the links' pace even as leaves, so the links have time for other sites to do that work.

After the hosts' new credit and order came in, ten steps gave 2.26 for 2.89 in `hot-shards`, 2.31 for 2.85 with slow hubs, 2.86 for 2.84 in `noisy-tenth`, 2.90 for 2.86 in `stolen-host`, and no change in `full-hosts`, `uneven-machines` or `fragments`.

`hot-shards` in the simulator, as each part came. They were not timed alone.

| | |
| --- | --- |
| adders, chosen by each sibling's spare rate (3f4ddbc8) | 2.74 |
| inputs leave in step | 2.63 |
| they take the relays in turn, and the fitter counts all the spare rate and not half | 2.40 |
| a busy host does not wait to meet its limit | 2.37 |
| an adder's last chunks are urgent | 2.22 |

## What failed

- **Asking whenever a host had met its limit** (21980ba6). `stolen-host` took 2.99 for 2.72, and as long if the answers were not used. Four new peers cost a host that is short of packets about a tenth of its step. Why so much was not traced.
- **Asking on a limit remembered from an earlier step.** Hosts that had recovered asked too, and `noisy-tenth` and `stolen-host` lost about 0.08 s. Without it, slow hubs get their adders a step later: 2.31 for 2.20.
- **Counting half of the siblings' room** (3f4ddbc8), since half of an adder's bytes only pass between siblings. The fitter then moved children to thin links and long chains, while the hubs' siblings still had time.
- **Taking the step's progress from the member's inputs.** They leave early, so an adder never saw the tail, and sent no parity. With no limit on any card, adders then cost 0.35 s. A wrong guess: that relays' equal shares starved the member.
- **Inputs for adders in step with those that the member sends as a leaf** (21980ba6). It seemed to gain 0.1 s at first, and nothing once the rest was right: 2.21 for 2.22. Only its window is left.
- Tried, with no gain beyond the noise, and not committed: pacing all inputs at the measured capacity (2.43 for 2.39); a sibling saying what it adds for others (2.33 for 2.32); an adder counting its sums in the backlog before they are ready;
  no detours from an adder; a busy leader's first window by its last share (2.20 for 2.23).
- **A member that is a pure leaf** took 2.60 for 2.37. An adder passes a slice up to twice more than the member would, and Virginia's five cards together are the limit.

## What stands in the way

With no limit on any card the same scenario takes 1.92 s in the simulator, and 1.81 with even shards. So 1.9 needs gains that are not the hosts'.
The hot host needs 1.1 s for its results, which begin after about 0.45 s, and the commit takes 0.15.

- A first step takes 2.65 to 3.1 s on real processes: a host knows that it is busy only from the table, after 0.2 s, and it has no keys for the adders.
- A member's card is idle inward for the first 0.4 s, and outward for the last. It could add early slices and forward late ones for nothing, if trees named an adder for each way.
- Only all-reduce has adders, and not in a ring.

Adders take away what a host does for others. Its own input and result shrink only when [groups move](dealt-groups.md).
