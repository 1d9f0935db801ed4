# On real machines

The lab hides packet rates, connection counts and many relays sharing one link. So we deployed Braid as an
operator would: `braid init`, one process on each virtual machine, and `braid bench` on every host.

**Larkspur's full size, 625 machines and 3 GB, was not run.** We asked for the machines once, and could not get them. The largest
run had 337: all 40 relays a site, but 16 hosts for 64, and half the bytes over links of half the capacity.

## The network

Six sites, with the round trips and losses of `larkspur.json`. Each pair's capacity was the mean of its two
traces, scaled with the gradient, for which `floor.py` gives 1.89 s. So the limit of 2 x floor + 1 s is 4.78 s.
The MTU was 1,500. Three things set this network apart from a real one:

- Every packet passes through a tunnel that runs on the machine's own cores. That and the kernel cost four times what Braid did.
- A link's capacity is dealt to the machines that are sending, each with its own queue, and a short burst can pass it.
- Speeds vary between runs, and processors by up to a factor of two. Each row below is one run.

## Steps

Hosts had 2 cores and relays 4, but on 337 machines all but four relays of a site had 2, and `lane_mbps` was 200. Every element of every step was checked, none was wrong, and no step was retried.

| Machines | Relays + hosts a site | MB | | Steps | Mean sync, s | x floor |
| --- | --- | --- | --- | --- | --- | --- |
| 25 | 2 + 2 | 150 | `lane_mbps` 500 | 5 | 3.56 | 1.88 |
| 25 | 2 + 2 | 150 | 100 | 4 | 3.41 | 1.80 |
| 25 | 2 + 2 | 150 | 100, TCP lanes | 4 | 6.67 | 3.53 |
| 121 | 8 + 12 | 600 | 200, before the fix below | 4 | 3.99 | 2.11 |
| 121 | 8 + 12 | 600 | 200, with its first form | 4 | 2.98 | 1.58 |
| 121 | 8 + 12 | 600 | 400 | 4 | 3.02 | 1.60 |
| 121 | 7 or 8 + 12 | 600 | 200; a relay of each site added, drained and removed | 9 | **2.82** | 1.49 |
| 121 | 8 + 12 | 600 | 200; 186 streams, and the faults below | 13 | 3.26 | |
| 337 | 40 + 16 | 1,500 | three links slump to a quarter or so, for a floor of 2.09 s; two relays' machines lose their links | 8 | 4.04 | 1.93 |
| 337 | 40 + 16 | 1,500 | 928 streams; relays killed and paused, a link cut | 11 | 3.47 | |
| 337 | 40 + 16 | 1,500 | 928 streams, with the second fix below | 5 | **3.09** | 1.63 |
| 337 | 40 + 16 | 1,500 | the same run, going on under the faults below | 8 | 3.74 | |
| 337 | 40 + 16 | 300 | | 6 | 3.04 | 1.61 |
| 121 of those | 4 + 16 | 300 | the same links: 40 relays are 14% slower than 4, and the limit is 15% | 6 | 2.68 | 1.42 |

On 121 machines each relay and host had about the load that it would have at full size. During a step the median relay
forwarded 0.83 Gbit/s and the busiest 1.2, on 37% and 48% of a core; their machines were 46% and 55% busy. That is close to what
the machines can carry: offered 1 Gbit/s of plain UDP each way, the median pair delivered 0.96, and the worst 0.40.

**Faults, on 121 machines.** Every site's lead was killed 0.8 s into a step, which took 3.34 s. In the next (3.33 s) another relay of
each site was paused for 10 s and the controller was killed. Then the fastest link was cut as well: 3.83, 4.29 and 4.28 s. With everything
back, 2.91 s. All 2,418 streams arrived exactly.

**Faults, on 337 machines.** A tenth of the relays, every lead among them, were killed together, 0.6 s before a step (3.32 s). In the next, 12
more were paused for 10 s and the controller was killed (3.95 s, then 3.11 s). With the fastest link cut too and still no controller, steps took 4.98 and 5.04 s. With
the controller back they took 3.3 s, and at the end 2.92 s. All 12,064 streams arrived exactly. In the run before, the same relays were killed over 30 s,
the first of them in mid-step, and the worst step took 4.04 s.

## Costs on 337 machines

| | Median | Most | Limit |
| --- | --- | --- | --- |
| a relay in a step of 1.5 GB: Mbit/s forwarded; % of a core; % of its machine | 350; 20; 56 | 900; 42; 75 | |
| a host in that step: % of a core; % of its machine | 21; 47 | 31; 75 | |
| a relay in the half minute after a job, probes and some restarts included, % of a core | 1.0 | **3.7** | 2 |
| a relay's memory after 11 steps, MB; its open files | 62; 120 | 102; 123 | |
| a host's memory, 188 MB of it the benchmark's buffers; its open files | 250; 48 | 270; 48 | |
| the controller: % of a core; MB | | 4; 26 | 100; 500 |
| from the last process starting to the first step's start, s | 4.3 | 8.8 | |
| the same, to that step's commit | 7.2 | **13.2** | 10 |

The slow start was the very first, when no two machines had yet spoken and two had lost their links; the other four committed within 8.1 s. On 121 machines, where we
counted, the controller published 4 plans a second at rest and 10 under load. A step's time was set by neither machines nor links alone: in most samples the links were
between half full and full, and we have not accounted for the second above the floor.

## What broke: a trunk's capacity was the sum of its lanes'

On 121 machines the table showed idle links at two to seven times their capacity. Each lane's 12 ms probe passed the shaper, and
found the whole link. The sum widened the trunk, and the new lanes did the same. A step then began far too fast, with the wrong
mix of trees. The shaper made it plain, but the fault was Braid's: the sum is only right for lanes that measure at the same moment behind one queue.

Now a trunk of several lanes is believed only a little above what it has carried for 400 ms (`internal/relay/proof.go`).

| Four steps | Mean sync, s | Frames refused as congested | GB on the links (24.0 needed) | Largest relay, MB |
| --- | --- | --- | --- | --- |
| the sum | 3.99 | 32,587 | 29.0 | 143 |
| bounded | 2.98 | 67 | 24.3 | 60 |

At first the bound was always 15% above. Fast links then stayed at 65 to 80% for three steps, because the plan fed them only what they
were believed to carry. So near its best rate a trunk is believed 50% above. In the lab, whose links have one queue, the change makes no
difference: 2.70 s against 2.73 s, over eight steps of `larkspur` at scale 10. Setting `caps` might have hidden the fault, but operators often do not know a link's capacity.

## What broke next: one lane in twenty is always full

A trunk counted as full if any of its lanes saw a queue. With twenty lanes on busy machines one always does, so the bound tightened around links that had never been
filled. On 337 machines a link that was first measured at 6% of its capacity had reached only 60% eight steps later. Now half of the lanes must agree. The second and third
steps, with streams and no faults, went from 3.22 and 3.28 s to 2.96 and 2.97 s. That is one run of each, and the second also had a shorter pause between steps.
We did not run the slumps again, nor see another first measurement so bad, so **how fast a trunk now recovers from one is not known**.

## Wrong guesses

- On 25 machines the fastest links ran at a third of their capacity, and we blamed having one lane for each. Two lanes gained only 0.15 s. We did not find the cause, and
  rate control changed before the next run.
- We expected the machines' CPU to give way first. It was the table.
