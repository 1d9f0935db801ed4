# Work by each host's capacity

Each host measures what it can carry, and tells the members of its groups. A group's leader counts what it has given each host and each link,
and moves children off a host that would finish last. We chose this over a verdict of slow or well because it has no threshold: one rule makes a
very slow host a leaf, shares work among hosts that are all full, and leaves the plan alone when all keep up.

## The problem

On [492 machines](where-the-time-goes.md) the last host took in up to 126 MB where 57 would do, and nearly a third of each step was spent waiting for it.
The plan is for sites, and has a well-linked one pass each slice 2.3 times. The old rule made one host of a group a leaf, if its network had been
choked for 600 ms. It gave up at two, knew nothing of processors, and came too late: **a leader's window is about 65% of a step, and it gave all of that out at once.**

## The design

- **Measure** (`host/reduce/meter.go`). The capacity is the rate at which bytes pass, in or out, while more are waiting: in two of the host's connections, at its relays, or for its workers.
  While none wait it grows, and is forgotten at four times the measure.
- **Tell** (`capacity.go`). A control message goes straight to the group's members, at each change of 4% and in each step.
- **Fit** (`fit.go`). Each planned tree is mended for its group. A root with one child passes a slice once each way, as a leaf does, so only a reproducible job's stars need another root.
- **Start slowly** (`assign.go`). A large step begins with 0.3 of its window, for 60 ms and half a slice's trip.
- **Go round** (`onward.go`). A result avoids a host with no time to spare, even if its tree is older than that news.

Members still take their trees from one leader, so the slots, the checks and the digest are as they were.

## What it gains

Mean sync in seconds, first step included. The simulator: `scripts/study.sh NAME -worlds 2 -steps 3`, and five steps of `noisy-tenth`. Errors are 0.02 to 0.18.
Relays were still sick or well in these runs. Each lower row takes one part away.

| | `two-slow-hosts` | `full-hosts` | `noisy-tenth` | `stolen-host` |
| --- | --- | --- | --- | --- |
| the least time, which leaves out the commit's 0.16 | 2.64 | 3.49 | 1.8 at most | 1.9 |
| the aim | 3.4 | 4.3 | 2.5 | |
| before (`7d0ebedd`) | 5.88 | 5.24 | 3.50 | 3.78 |
| **after** | **3.34** | **4.80** | **2.73** | **2.72** |
| no slow start | 3.56 | 4.85 | 3.03 | 2.96 |
| results do not go round | 3.37 | 4.69 | 3.11 | 2.90 |
| a slow group keeps the plan's trees, and takes no stars | 3.41 | 4.66 | 3.00 | 2.77 |
| no headroom for the hosts that are less slow | 3.34 | 4.76 | 2.93 | 2.72 |
| the window is not held to three times the hosts' pace | 3.30 | 4.72 | 2.80 | 2.72 |

The last gains nothing here. It is kept for three slow hosts of five, the leader among them, whose first step takes 6.7 s with it and 8.5 without (`slowhosts_linux_test.go`).

**Real processes have confirmed this only roughly.** The runs were on three cores of an overloaded machine, alternately with `bfd7c2bb`, and every step was verified.
`two-slow-hosts` with `--scale 100 --relays 2 --hosts 2 --lane-mbps 40`:

| | First run | Second | Third |
| --- | --- | --- | --- |
| `bfd7c2bb` | 6.44 5.33 6.41 | 7.29 6.76 6.19 | 6.84 5.60 6.62 |
| after | **160.2** 4.27 3.74 | 5.55 3.47 3.45 | 4.95 3.56 3.52 |

The step of 160 s is not explained, and its log was lost. The machine's load average was about 250 then. But reading found a way to such a step: a host that was measured while it stalled cut the window
to 256 kB, which is too little traffic to raise the measure again. The window is now never under 0.3 of the links'. Those runs were not repeated after that.
`full-hosts` and `noisy-tenth` need more than three cores: they took 11 to 12 s and 8.5 s there, which says nothing.

With the slow start in every step, `larkspur` took 2.42 s for 2.42 (16 steps), `sick` 2.57 for 2.56 (24), `herd` the same, `sixteen` 4.08 for 4.04 (6) and `crowded` 3.89 for 3.80 (32).
So it is now made only in a job's first large step, and for four after any host has lagged. The price is that the first slow host after a calm costs about 0.6 s more, once.

**Full relays look like full hosts,** since they back up every host's connections. With relays weighed by capacity, two steps of `full-relays-wide` take 3.10 s if hosts never measure, and 3.78 if they do.
A wait now counts only beyond six times the longest queue of the site's relays, which gives 3.54; thirty times gave 3.79. The rest is measures from the first 0.3 s, before those queues show in the table.
Forgetting a measure that has not settled, once they do, gives 3.36. These are single runs. `uneven-machines`, where both are full, went from 3.10 to 2.82 with the hosts' measures (six steps).

## What failed

- **Withdrawing from slices** (`ad23a80f`). A slow host refused slices that it had not summed, and the leader dealt them again. It was safe, since the first trees lack its input, and it lost:
  with and without it, `two-slow-hosts` took 3.69 and 3.59, `full-hosts` 5.62 and 5.26, `stolen-host` 3.09 and 2.97, for up to 7% more bytes. Sums go before results, so those that it would save have left
  within 0.3 s, before anyone can know. By the same count, letting a sum choose its parent late would not help at a step's start; that was not built.
- **Timing by acknowledgements.** They come in bunches and wait for the far host: a card of 3.1 MB/s read from 1.3 to 6.3. Bytes written read high too, by the kernel's buffer. Bytes that TCP has delivered read within a few percent.
- **Taking a host that has met no limit to have none.** In `uneven-machines` the worst-linked host had least to do, so it alone was not behind, and got three times its input: a first step of 5.2 s, for 3.2 before.
  It is now guessed from its peers. That alone starved a well host among five slow ones, so it also says what it has carried.
- **Only the host's own connections,** with no word from its relays: `full-hosts` 5.28 for 4.79. A hub is full inbound first.
- **A window of 1.5 or 2 times the hosts' pace:** `full-hosts` 5.26 for 4.98. **Results before sums:** no gain. **Offering the next opening late in the step:** no gain.
- **Stars when all hosts are full:** 4.82 for 4.71. The thin links then bind.
- A wrong guess: that perfect leaves still took 4.4 s because of the order of slices. The simulator gave each control frame a whole turn at a slow card, which real connections do not.

## What stands in the way

**On real processes `full-hosts` gains nothing:** [6.20, 6.26 and 6.74 s, for about 6.0 before](hard-cases.md). [That has since been traced](full-cards.md), which also changed the measure and the slow start. What follows is the simulator's account.

In `full-hosts` the loads are even to about 5%, and need 3.55 s. The rest is the commit, and hosts that are idle one way at each end of the step: a slice crosses three or four queues of 150 to 400 ms, and Seoul had received
a third of what it could after 0.6 s. A host serves its queues for the other sites in turn, whatever the age of their slices. One order across them was not tried.
A leaf likewise gets its first results after 0.45 s, so a host of `noisy-tenth` that is slow for a whole step needs about 2.35. `hot-shards` gains little (2.67 for 2.76), since its hot hosts are all full.
Only all-reduce is fitted. A host's share of its site's work is taken to be even where sites have different numbers of hosts.

## Siblings

They now add and forward for a slow or busy host: see [adders.md](adders.md).
