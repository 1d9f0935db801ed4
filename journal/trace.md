# Every node keeps a record, and `braid why` gathers them

**The problem.** [On 492 machines](where-the-time-goes.md) the first host's log named another site than the slow host's in eleven steps of eleven. With 60% loss on one link the page blamed
healthy ones. One host's waits cannot say more: it waits for whoever is next in a tree, not for whoever is slow. The table of that run took a special client, a sampler on every machine and a script.

**The choice.** Each node measures only itself, and keeps that. Nothing is sent until an operator asks, and all judging is done by the asker, which sees every node beside its like.

## The record

Hosts keep their steps. All nodes keep counters over time, read when they tick anyway, at most each 20 ms.

| Not built | Why |
| --- | --- |
| an event for each flight and slice, in a ring | a relay at 20 Gbit/s has 44,000 chunks a second, so 16 MB hold a few seconds and not a hundred steps. It is also on the data's path |
| a step's number in each chunk, so that relays count by step | bytes in every chunk, and a lookup. The asker knows when the step ran, and asks relays for that time |
| a timer for the readings | it would change the simulator's runs, and wake idle nodes |
| cumulative counters, with every second old sample dropped | the oldest half is halved at each turn, so a hundred steps of 15 s would have no detail left. Spans are merged by their age in working time, and work never with rest |
| blame from relays' verdicts of sick and well | relays were called sick 50 times in a run with no fault |

The simulator's hash of every frame and time was the same with and without the record, on 180 seeds (80 `Run`, 80 `RunElastic`, 20 `RunCircles`).

| Cost | |
| --- | --- |
| a reading of a relay of six sites, without gathering its counters | 0.44 µs, 50 times a second |
| a reading of `/proc` on 32 processors | 83 µs, ten times a second while there is work |
| both, in 25 s of profile in the lab | 40 ms at a relay and 20 ms at a host: 0.16% and 0.08% of a core. Those nodes used only 8% and 6% of one, so that is 2.0% and 1.4% of their own time, from four and two samples |
| a relay's counters with 32 sites and 256 siblings, all in use | under 4 MB, by a test |

On real processes, wide `larkspur` took 2.37, 2.34 and 2.37 s with the readings (9ce1b185), and 2.31, 2.37 and 2.32 without (051d2c47), in turns. Nodes used 255, 272 and 246 s of CPU with them, and 273, 256 and 249 without.
So neither cost shows beyond the noise. Two more pairs are void, since the machine's host took a third of its cores or more: they took 3.77 and 3.94 s with, and 3.00 and 3.87 without.

## Gathering

One question goes to each node, as a control frame, and its answer comes back the same way. A lead that gathered its site's answers would save few bytes,
and would hide all behind it when it is the slow one. A question that gets no answer is asked again by other relays, lanes and sites.
Among 1,008 simulated nodes 180 ms apart, with two that had just died, the whole took 1.9 s. Among 72 real processes on three crowded cores it took 1.1 s.

Each answer has the node's clock, which bounds it between the question and the answer. Lanes' round trips and the lead's clock would give offsets too, but only
as they are now, and with more to send all the time. A trainer's lateness is checked by its own clock alone: the time from the last outcome to its entry.

## Blame

`TestWhyNamesAPlantedCause` draws 2 to 6 sites of 1 to 4 relays and hosts, uneven links, and in a quarter of the runs a machine crowded everywhere. It plants one cause at any moment,
and asks about the slowest of the next three steps. A relay or link is drawn from those that carried at least half as much as the busiest.

| Rules | Seeds | Runs with a cause | Blamed | Wrong | Without: accused |
| --- | --- | --- | --- | --- | --- |
| the first | 1 to 64 | 56 | 48 | 3 | 2 of 8 |
| with steady loss, and a host's inbound lag | 1 to 200, tuned on | 175 | 165 | 0 | 0 of 25 |
| a bypassed relay is set aside | 5000 to 5231, new | 203 | 190 | 2 | 1 of 29 |
| stalls by the timers that were due; a silent host before links | 9000 to 9231, new | 203 | 186 | 0 | 0 of 29 |
| with weights, calendars and diversions | 30000 to 30231, new | 203 | 190 | 0 | 0 of 29 |

Braid gets round many causes, and the step then takes as long as usual. Such a cause is listed, and not blamed. Counting those where the step was under a fifth slower and
the cause led that list, the last three rows are 197, 202 and 201 of 203; I began to count them after the third row. Of the runs that were a fifth slower, 140 of 144, 149 of 150 and 151 of 153 were blamed.
The last two misses were lossy links. The one before was a host too starved to answer, and the verdict was "cannot tell".

| Wrong guess | What showed it | What is there now |
| --- | --- | --- |
| a link's share of lost packets says that it is lossy | healthy links with 20 ms of queue lost up to 25%, to Braid's own bursts | the share of packets sent in slots that lost any to speak of. Links reach 0.44 in runs with no cause and 0.57 beside a troubled machine, and lossy ones 0.43 to 0.98 |
| then: the lead's estimate of random loss | it lags by seconds. It was 0.3% on a link that lost 17%, and 6 of 22 were missed | the same |
| a slow card shows in the host's own queues | chunks wait at the relays instead, and the host has nothing to send | the lag that its site reports of it |
| the link that has shrunk most is the cause | Larkspur's links waver threefold, and step 0 blamed one | it must stand out from the others, in a step slower than usual |
| late timers over elapsed time is the share stolen | a host that waits sets few timers | the share of the time for which a timer was pending |
| hosts that enter late have late trainers | under PyTorch a slow card makes its whole site late | a machine's trouble comes first |

On real processes it named the stolen host in six steps of six of `stolen-host`, one of the two slow hosts in three of three of `two-slow-hosts`, with the other under *Also*, and nobody in 14 steps of Larkspur.
Under DDP it named a lossy link in three of three. For a late rank it named both hosts of its site, until the work inside a site was on record.

**Found on the way.** With seeds 9069 and 9213, a site's only relay has a card of a tenth to a half of its healthy rate, and steps take 24 and 30 times as long.

## The page and `braid status`

They guessed from one host's waits and the table's backlogs. That is gone, and they ask the nodes. The page asks only while it is viewed, so a run that nobody watches sends nothing more.

## The trainer's part

A rank notes four stages of each call, and sends them with its request to commit, as ages, so its clock does not matter. A request of their own would be one more wake for each step, and an older agent aborts a step at a type that it does not know.
A stage costs 2.0 µs to note and 0.8 to encode. A DDP step of 1 MB took 0.109, 0.093 and 0.110 s with them, and 0.108, 0.097 and 0.123 without, at one rank a site.
A host whose ranks all waited for their site is no longer called late, so the DDP run above now names `tokyo/1` alone.

`torch.profiler` sees only its own thread unless it is asked for all. Ranges that the caller begins and a future ends would show by default, but could not begin when a stage does. They were not built.
