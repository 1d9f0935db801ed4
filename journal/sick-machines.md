# Machines that are alive, and ill

Relays examine each other over the LAN, and a relay that does worse than its siblings is avoided by both ends of its
lanes until it passes tests made of padding. We chose the LAN because whatever ails a machine shows there, and nothing that
ails a link does: jitter, bursts of loss and other tenants cannot condemn anyone, and neither can the far end's trouble. We chose padding
because a relay can then be tried again without risking a step on it. A host whose network is slow is given time instead of copies, and
is made a leaf of every tree.

## The problem

Liveness was one bit: a relay that answered within 250 ms kept its trunks. On `sick.json` at scale 1/20, where a healthy step takes
about 3 s, the step in which a fault began and the next took 12.2 and 3.5 s (5% loss), 6.5 and 6.0 s (slow), 13.0 and 3.2 s (late), and 3.8 and 5.2 s (starved).

## How it works

- **The question.** Each relay asks its next three siblings and one host the same thing at once: every 25 ms while any is in doubt, every 100 ms under load ([why](relay-cpu.md)), and every second, with a
  chunk of padding, at rest. An answer is late if it takes 20 ms more than twice the quickest. A relay that is ill itself hears all of them late, and accuses nobody.
- **Loss and starvation** are measured by the relay itself, from TCP's resends and its own timers, and come with its answers.
- **The verdict** is each node's own sum of the accusations, counting only relays that are not accused. It needs no lead, who may be the patient.
  The site's row carries it to other sites, whose lanes to that relay stand aside at once and find another partner later.
- **Sick is a rank, not a state.** A sick relay is used when no other has a lane, so progress is promised as before.
- **Shunning is quick and naming is slow:** a quarter of a second against three. Each relapse doubles the time out, from 1 s to 128 s.
- **Lanes are compared too**, for trouble that spares the LAN. That moves one lane's traffic, and names the relay only if most of its lanes agree.

## Designs that we set aside, on paper

- **Treat a sick relay as draining.** It is the least code, but the last working path may lead through it, and its own news is what is late.
- **Let the lead judge.** It has all the reports, but three of the table's faults are worst when they strike the lead.
- **Judge by lanes alone.** A lane that stands by measures no loss, so every comparison costs a trial with real traffic, and a lane has two ends and a link to blame.
- **Probe with UDP.** It counts loss directly, but needs a new socket path and keys, and 1% takes hundreds of packets that TCP is already sending.

## What failed when it ran

- **A lossy relay accused its accusers,** since its own lost questions made their answers late, and the accusations cancelled out. An examiner with loss or late timers now judges no lateness.
- **A slow relay made two healthy ones look lossy** (0.4 to 0.7%), because their padding overflowed its queue. We had left out the worst *connection*, but siblings
  have two. It is now the worst *peer*.
- **A relay that had recovered stayed "slow" for good,** on real TCP only. Its answers were acknowledged by the next question, so the kernel took the round trip
  for 10 to 15 ms where it was 0.02, and with a window of 5 packets paced to 27 to 40 Mbit/s. Checkups are now acknowledged at once.
- **Views went round in a circle.** While the lead moves, two relays may each report to the other. The simulator showed it as 150 seeds taking over 120 CPU-seconds instead of 14.
- **A late lead took its siblings for dead,** since its questions were late too, and so dropped their accusations and led again.
- **A lead at 200 kB/s was never replaced** (2 of 20,000 simulated runs hung). Padding piled up on its connection until its answers were so far apart that it passed for dead, which
  ends an accusation, while its hosts still heard it, a minute late. Any frame now counts as life, and a relay is sent no padding until it has answered the last.
- **The soak raised two false alarms,** on a machine with a load of 100 on 32 cores. A relay that had been isolated "lost 1.7%" as its connections came back, so
  a relay now counts no loss for 4 s after it was cut off. Another was "starved", and that must now hold unbroken for 3 s.
- **Loss and slowness cannot always be told apart:** a slow card overflows, and 5% of loss slows TCP. Where both show, the diagnosis says both.
- **Chaos found a host's streams holding 144 MB,** with its site's relays paused. Each small write to a host of the same site took a buffer, and windows count only bytes. Such writes
  now share buffers. Our own allowance for a port's backlog made it worse, by keeping a stopped relay alive for a second; a port that makes no progress now gets none.

## What it costs

`sick.json` against `larkspur.json` in the simulator, uncompressed at scale 1/10, with the first working version:

| Fault | The step in which it begins | The next |
| --- | --- | --- |
| 5% loss, at a lead | +0.04 s | +0.29 s |
| slow | 0.00 s | -0.21 s |
| 300 ms late, at a lead | +0.10 s | +0.06 s |
| starved | +0.02 s | +0.11 s |
| 1% loss | +0.19 s | -0.11 s |

On real processes at scale 1/20, with 6 s between steps on a machine with a load near 40, the twelve steps took 2.65 to 4.12 s, where the worst had been 13.0 s.
That machine was too busy to show differences of 0.3 s: `make bench BENCH="sick slow-host"` needs an idle one.

### On real machines

Two clusters of three sites, each with three relays and two hosts on machines of their own; links of 300 Mbit/s, 120 MB a step. Each fault lasted 14 s, and the host's 22 s.
One run, on 31c63eb; every answer was right. `braid status` was asked once a second.

| Fault | Healthy steps, s | Steps during it, s | Named after |
| --- | --- | --- | --- |
| a relay loses 1% | 2.22 to 2.29 | 2.22 to 2.30 | 5.0 s |
| a lead loses 5% | | 2.26 to 2.41 | 4.6 s |
| a relay at 10 Mbit/s | | 2.29 to 2.34 | 4.3 s |
| a relay 300 ms late | 2.51 to 2.70 | 2.56 to 2.90 | 4.0 s |
| a lead starved of CPU | | 2.56 to 2.82 | 4.9 s |
| a host at 130 Mbit/s, which allows it 3.7 s | | 3.68, 5.31, 4.74, 3.85 | 5.9 s |

Each warning named the right machine, and ended within 8 s of its fault. But once, 2 s after the starving ended, `status` also called two healthy relays of another site down, for one answer.
We have not found why. The rows about cluster files, MTU, subsets and blocked UDP were not repeated there.

## A slow host

Senders resent into it because a chunk that waits in a relay's queue for it looks lost. Each LAN port now knows the age of its oldest chunk, the table carries that, and
timeouts allow for both ends. The kernel may hold only 128 KiB unsent, so credit and acknowledgements pass the queue.

The plan is for sites, and may have this one pass on each slice several times. A group's leader now rewires each tree so that the slow member is a leaf. In the simulator,
with 4.0 s of shards each way, the step that finds the host out takes 6.4 s, because nearly half of it is assigned before any queue forms, and later steps take 4.5 to 4.6 s.

## Limits

- A site's only relay has nobody to be compared with.
- The padded test finds a network below roughly 100 to 200 Mbit/s. A faster one that is still too slow is found under load, and kept out by the doubling alone.
- A relay that carries half of what the best ever has is allowed 150 ms, so that load is not taken for illness.
