# A faster commit

**The commit keeps its two delays, because one breaks a promise whichever way it is settled.** What it took beyond them was mostly relays' pauses, so awaited news now goes by two relays.
Groups that share two hosts share their control messages, and a first host keeps a tally of its site.

## The problem

The commit took 0.16 s in the lab and 0.3 s on 252 real hosts, where its bound is 0.172. `chatter` took 0.29 s for a limit of 0.24, and `many-operations` 0.80 for 0.55.

## Why not one delay

We wanted a vote to be an acceptance too, and all votes alike to be a decision, as in Fast Paxos with every site in the fast quorum.
Take the last site to vote. It has every other vote, so it decides at once, and may then fall silent with its own vote unheard. The rest have all voted, and cannot tell that from a site that never will.

| Those who settle then | What breaks | In `commit/model/shortcuts.pml` |
| --- | --- | --- |
| abort | one outcome | `ONE_DELAY` |
| commit | every host's vote; this is deciding on a majority's | `ONE_DELAY PRESUME` |
| wait | a majority never hangs | `ONE_DELAY WAIT` |

So a site may act only once its own vote is held by sites that meet every majority, and that is a round trip after it has its result: 172 ms for Seoul, and 108 for Helsinki in `chatter`.
A vote cannot ride with the data either. It says that a host holds the *whole* result, which is after the last chunk that it sends.

These lost by argument, and were not built:

| Option | It would gain | Why not |
| --- | --- | --- |
| Of an even number of sites, half accept (`HALF`) | 40 ms on Larkspur, by its delays: 132 for 172 | Sound only if more than half settle (`MOST_SEALS`). A job would then need the relays' notes when exactly half of its first hosts restart, and could be lost. Today it is not |
| Write the note on accepting, before the commit is chosen | a round trip in the site | A note would no longer rule out an abort. Aborts would need notes, and a reader every voter, where one now does |
| A second host that casts the site's vote | 6 ms under the stalls below; about 15 if a first host loses 75% of its time | Refusals and seals rest on one process knowing whether its site has voted |

## Why 252 hosts took longer

Not for their number: with 42 hosts a site and no pauses, the simulator's commit takes 0.176 s. Nor did stolen time in slices of 20 ms explain it (0.188).
Pauses of 15 ms on average, a fifth of the time, give 0.47 s for a step of 4 MB with results at 0.23, as the real machines did (0.47 and 0.20). That is a fit, and not a measurement of their pauses.

These are from `scripts/study.sh FILE -shrink 1 -relays 8 -hosts 42 -lane 500 -stall 15ms -stalled KINDS`, where the file is Larkspur with 4 MB in 336 rings and gaps of 0.5 s. Each is the mean of 30 to 75 steps.

| From the last result to the last host's knowing, s | Before | Two relays | And the early check |
| --- | --- | --- | --- |
| nobody pauses | 0.176 | | 0.171 |
| only first hosts do | 0.181 | | |
| only relays | 0.199 | 0.171 | 0.166 |
| only the other hosts | 0.215 | | |
| all | 0.248 | | 0.225 |
| a tenth of the machines lose 75% of their time, Seoul's first host among them, and the rest 15% | 0.202 | | 0.190 |

We had guessed at the first host. It matters least: the step must wait for its slowest host in any case, and a first host is only one of 252.
What is left is that every host must be running to be told. Larkspur's large steps did not change (0.160, and 0.157), nor did those with full relays (0.148, and 0.153).

## What changed

- **Two relays.** A changed vote, acceptance or outcome, and each note, goes by the best relay and by the next. Repeats go once, and so does everything on a thin path. Both kinds of job do so.
  At first a sick relay took the copies where a site had only two. Now none goes by a relay with any ailing lane.
- **The early check.** A fixed job's site asks for the run's name once every host has begun and one of its own has voted. The promise needs only the first. The second keeps the answer about as fresh as it was.
  An elastic site still asks after its last vote; `Tally.Finishing` is there for it. A planted check that did not wait for the site's own hosts passed 450 launch seeds, so only a script guards that rule.
- **The tally.** A host's message costs a first host no `Tick` unless it is news for the whole site. That replaces a timer, which had put off the last vote of a site of 1,400 by up to 14 ms.
  In `TestScaleLeadAndDelegate` a first host of 1,000 went from 52% of a core to 30%, and one of 104 from 4.2% to 3.7% (one run each, on a busy machine). The rest is each message's sealing and decoding.
- **Batches.** Notices for one host go together, a packet at a time: at once if the step is sealed or none has gone for 2 ms.

## On real processes

Mean sync of three runs, alternated, on an idle machine of 32 cores. Every step was verified.

| | 9915f0c4 | With all four | 480ea239 | With all four | Limit |
| --- | --- | --- | --- | --- | --- |
| `many-operations` | 0.85, 0.73, 0.72 | 0.60, 0.54, 0.56 | 0.87, 0.88, 0.88 | 0.58, 0.55, 0.56 | 0.55 |
| its first step, which has no opening | 1.21, 0.98, 1.01 | 0.63, 0.62, 0.63 | 1.17, 1.12, 1.07 | 0.62, 0.62, 0.64 | |
| `chatter`, 20 steps | 0.30, 0.30, 0.30 | 0.29, 0.29, 0.29 | 0.30, 0.30, 0.31 | 0.29, 0.29, 0.29 | 0.24 |
| its commit | 0.134, 0.135, 0.140 | 0.125, 0.125, 0.127 | 0.141, 0.137, 0.141 | 0.128, 0.127, 0.126 | |
| `fragments`, its 14 steps before any fault | | | 0.69, 0.70, 0.69 | 0.68, 0.67, 0.68 | 0.46 |

No limit holds. The batches and the commit's changes were not timed apart there.

`braid why` now has hosts waiting for processors more: 17% of the time in `chatter`, where it had 2%. It also has them sending faster, though steps are the same.
A guess is that the batches' timer takes a reading at each step's start, so that the first burst is no longer spread over the rest before it.

On three busy cores, `many-operations` went from 5.8 s to 3.2, and from 45,000 timeouts a step to 400.

**Timeouts do not back off.** With batches, 16,000 operations on three cores had 52,000 timeouts in two steps, and only 3,700 were of a control message that had timed out before. The rest were chunks, or first timeouts.
That run still takes 26 s a step. An operation of up to 1 KiB always goes direct, so it sends 480,000 chunks where trees would send 160,000.

## Where the rest goes

`chatter` cannot take less than 0.196 s: San Jose's input takes 88 ms to Helsinki, and Helsinki's vote 108. In the simulator it takes 0.25, of which results are 0.14.
Sending four times as much direct gained 5 ms. Sending nothing direct cost nothing, and saved nearly half of the data's bytes. Probes are as many bytes again as the data.

`fragments` takes 0.565 s in the simulator, with no faults. Each of these changes one thing, in 48 steps.

| | Last result | Sync |
| --- | --- | --- |
| as it is | 0.403 | 0.565 |
| half of the bytes; twice | 0.299; 0.620 | 0.462; 0.769 |
| no loss | 0.374 | 0.535 |
| a tenth of the delays | 0.248 | 0.265 |
| gaps of 2 s, and not 0.1 | 0.518 | 0.678 |

So it is about 0.21 for the bytes, 0.19 for filling and draining, and 0.16 for the commit. The bytes' least is 0.13, and the longest trip 0.09.
Its limit of 0.46 leaves 0.30 for results. The filling is two hops, up and down, of up to 0.09 each; and a thin link is full for only about a third of the time until the last result.

Real processes take 0.67: results at 0.51, and a commit of 0.155. The simulator charges no CPU, and lacks 0.11 of the results' time. There a host spends about 0.5 CPU-s on a step, the lab's own making and checking of gradients included,
and its timers are late a quarter of the time. Chunks wait for links 40% of the time at hosts, and 60% at relays. Nothing is sent again, and parity is 14% of the data.
The best steps take 0.60 to 0.64. The first three take 0.67 to 0.87, and about one in eight of the rest 0.73 to 0.80.
