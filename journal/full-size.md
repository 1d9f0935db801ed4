# On real machines

The lab hides packet rates, connection counts and many relays sharing one link. So we deployed Braid as an
operator would: `braid init`, one process on each virtual machine, and `braid bench` on every host.

**The last answer for 0.2.0** ([a later one](real-machines-with-capacities.md)): on 433 machines the whole 3 GB took 2.70, 3.07 and 2.96 s, where the limit is 3.0 in each run, and 9d5efc6 took 3.18, 3.07 and 3.04.
Before its 36 worst machines were swapped, that cluster took 4.25 s. [Those runs are below](#the-whole-3-gb-each-node-on-its-own-machine); the earlier ones come first.

**625 machines were never run.** We asked for them twice, and could not get them. The nearest run had **all 625 processes on 337
machines**: each of 40 relays a site alone on its machine, and 64 hosts four to a machine. It carried 3 GB a step correctly, through
every fault, but in 7.0 to 7.4 s where the limit is 4.78: the hosts' machines were full. At two thirds of the rate it took 4.57 s, and at half 3.5 s.

## The network

Six sites, with the round trips and losses of `larkspur.json`. Each pair's capacity was the mean of its two
traces, scaled with the gradient, for which `floor.py` gives 1.89 s. So the limit of 2 x floor + 1 s is 4.78 s.
The MTU was 1,500. Three things set this network apart from a real one:

- Every packet passes through a tunnel that runs on the machine's own cores. That and the kernel cost four times what Braid did.
- A link's capacity is dealt to the machines that are sending, each with its own queue, and a short burst can pass it.
- Speeds vary between runs, and processors by up to a factor of two. Each row below is one run.

## All 625 processes

Every machine had 3 cores, but the controller's 1, and `lane_mbps` was 200. At a rate of 1/2, the gradient, the streams and every link are halved, so the floor stays.
On each host, with `-b` and the streams' bytes scaled, and `-n` and `--gap` as below:

```sh
braid bench --config node.yaml -b 3e9 --rings 512 -w 0 -n 12 --gap 22s --json \
  --streams oregon:frankfurt:500:4e8:1.2 --streams seoul:dublin:428:3e8:1.2
```

A step's time is the latest `end_unix` less the latest `start_unix`. This is every run that was made: 68 steps, none wrong or retried, and no stream lost. Rate 1 ran
`cbad779` with the change that became `09e32e6`; the others also had the one that became `c0eab1e`. Gaps were 1 or 2 s unless stated.

| Rate | | Steps | Mean sync, s | Worst | x floor | Cold start, s |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | BBR inside sites, the machines' default; all other rows used CUBIC | 6 | **12.96** | 24.03 | 6.9 | **25.5** |
| 1 | | 4 | **7.02** | 7.57 | 3.7 | **12.7** |
| 1 | the faults below | 11 | **7.39** | 8.66 | 3.9 | |
| 1 | `--hosts 16`, one to a machine | 4 | **5.04** | 5.30 | 2.7 | 9.9 |
| 2/3 | three relays' machines had lost their links | 6 | 4.57 | 5.07 | 2.42 | **10.1** |
| 1/2 | the faults below | 13 | 3.50 | 5.09 | 1.85 | 6.5 |
| 1/2 | 22 s gaps; four links slump in turn to 6-29%, for a mean floor of 2.08 s | 12 | 3.52 | 4.34 | 1.69 | 6.6 |
| 1/10 | `--hosts 16`, no streams; up to five relays' machines were losing their links | 6 | 2.89 | 3.22 | 1.53 | 6.2 |
| 1/10 | the same with 4 relays a site, whose machines were 73% busy: 40 are 9% faster | 6 | 3.17 | 3.38 | 1.68 | 7.0 |

**The machines were the limit.** At rate 1 a host's machine had to send 2.2 to 3.7 Gbit in a step, and receive about as much. Plain TCP between pairs of them (`iperf3 --bidir -P 8`)
moved 1.02 Gbit/s in the median direction and 0.39 in the slowest, and a step waits for the slowest. In steps the busiest were 82 to 87% busy, of which Braid's four processes were
about a quarter. Pairs of relays' machines, offered 1 Gbit/s of UDP each way, delivered 0.98 and 0.35. One machine in ten lost a tenth or more of its working time to other tenants, and the worst 48%.
Machines are not the whole story: the same bytes took 5.0 s with a quarter of the processes and connections. Whether 64 machines a site would meet the limit is not known.

**Faults.** 0.8 s into a step, 24 relays were killed, every lead among them; 12 were paused for 10 s, every next lead among them (at rate 1, one of them a step earlier); and the controller was killed. It came
back after 25 s, and the relays after 35. The fastest link was cut for 25 or 30 s, from just before that step at rate 1 and just before the next at 1/2, so not in mid-step as we had meant. At rate 1 that step took 5.82 s. At 1/2 it took 5.09 s, against 3.05 before, and the next four 3.28 to 3.50.

**Cold start** runs from the last process starting to the first measured step's commit. That step always began within 5.2 s, by when the benchmark had committed two small steps of its own and waited its 1 s
lead. The misses are the time that the step itself then took on full machines. We found no timer of Braid's to blame, and changed none.

| At rate 1/2, in a step | Median | Most |
| --- | --- | --- |
| a relay: Mbit/s forwarded; % of a core; % of its machine | 450; 37; 62 | 890; 53; 79 |
| a host: % of a core; % of the machine that four share | 13; 58 | 19; 82 |
| a relay's memory, MB, and its open files (137 MB once, at rate 1) | 57; 169 | 95; 170 |
| the controller: % of a core; MB | | 5; 25 |

Over two steps, the busiest relay of each site sent 1.2 to 1.6 times what its median one did, and the idlest 0.4 to 0.7 times.

**A host whose own network is full made it worse** ([one cause](bugs/full-host-makes-it-worse.md) has since been fixed). Its credit comes from the lanes, and says nothing of the way to them. Under BBR, 160 connections overflowed a machine's
queue, and one such machine sent for 20 s, more than twice its share of bytes. We suspect chunks timing out on their way to a relay, but did not count them. Connections inside a site now leave BBR by
themselves (`internal/sys/lan/port.go`). On these machines only the system-wide setting was tried; in the lab it makes no difference (2.65, 2.68 and 2.72 s, against 2.68, 2.66 and 2.65).

### An idle relay: still over 2% on some machines

CPU of the relay's process over 30 s, with 64 hosts attached. The limit is 2% of a core.

| | Median | Most | Over 2%, of 240 |
| --- | --- | --- | --- |
| `494fb92`, from 5 s after starting, with its probes | 1.70 | **3.3** | 37 |
| from 5 s after a job | 1.60 | **3.3** | 32 |
| from 38 s after it | 1.47 | **3.6** | 18 |
| `c0eab1e`, from 5 s after a job | 1.32 | **2.8** | 13 |
| the same, for 17 s between two steps of a job | 1.51 | **3.3** | 37 |

Those over are leads, relays on slow machines (a plain loop took nearly four times as long on one as on our own), and between steps probably those that carry the hosts' keep-alives. A lead's profile showed 12% in
writes and 29% in being woken, so we cut wake-ups and left every timeout alone:

- Reports at rest go just before the lead's view, which answers them all. In a large site, the first host and the trunks' first lanes are kept off the lead. In the lab
  (`braid lab --scale 100 --relays 40 --hosts 64 --compute 60`, on a busy machine) leads fell from 3.4-3.7% to 1.6-1.7%. The one lane of each narrow trunk stayed at 2.6%.
- Timers, pings and heartbeats fall on one beat (`internal/proto/drive/beat.go`).

The rest is the design: 103 heartbeats every 2 s from each relay, and 39 views and reports twice a second at a lead. Making those rarer would slow the finding of failures at rest.

### 64 hosts at one lane

Each host could queue a chunk at every lane, and all liked the same lane best. Now each has its own slight preference, and one window for a whole trunk. Two steps of 3 GB, with real lanes, by
`go test ./internal/lab/sim -v -timeout 0 -run ScaleBusy -sites 6 -packets -lane 200`:

| `lane_mbps` | Before: sync, s | Chunks sent again | After (`626ca05`) | Sent again |
| --- | --- | --- | --- | --- |
| 100 | 4.03, 4.42 | 4,538 | 4.05, 4.02 | 368 |
| 200 | 4.07, 3.96 | 405 | 3.96, 3.94 | 166 |
| 500 | 3.93, 3.88 | 29 | 3.88, 3.85 | 35 |

With 8 hosts it was 4.03 and 3.81 s at 200, so the queue had cost about 0.1 s, less than we feared. The preference alone was worse (4.00, 4.51 s). With ideal lanes at 500 it cost 0.19 s, while the
busiest relay fell from 13 to 5 times the mean.

## Smaller runs, earlier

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

### Costs, with 16 hosts a site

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

Now a trunk of several lanes is believed only a little above what it has carried for 400 ms (`internal/relay/lane/rate/trunk.go`).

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

## And then: a trunk first measured in a slump took many steps to recover

In the lab we gave one link of `steady.json` 6% of its capacity until 1 s into the first step, and ran `braid lab --scenario FILE --scale 20 --relays 16 --hosts 4 --lane-mbps 25 --steps 4 --compute 2`.
What had filled the trunk in its slump went on bounding it. Now a trunk that carries 30% more than that counts as unproven again (`09e32e6`).

| Believed after step, % of the truth | 1 | 2 | 3 | 4 |
| --- | --- | --- | --- | --- |
| before | 6 | 11 | 14 | 25 |
| after, two runs | 6, 6 | 23, 24 | 100, 104 | 99, 103 |

With 625 processes, a link held at 6% through the start and the first step was full in the next step, 2 s after it came back. Its trunk was already 27 lanes wide, so that was an easier case.

## Again, in the second round

625 processes on 156 machines of 8 cores, with 9,000-byte packets, on 31c63eb: four steps of 3 GB took 15.75, 14.30, 16.76 and 14.12 s, and every answer was right.
That is twice the 7 s above, but on under half the machines, and iperf3 got only 1.0 to 1.8 Gbit/s out of each. Several trunks also stayed at one lane.
The old code was not run there, so we cannot say how much is the machines' doing and how much is ours.

## The whole 3 GB, each node on its own machine

**The question: does the whole 3 GB sync in under 3.0 s?** One machine cannot say. A step puts 28 GB on the links, and the floor of the design is 3.4 CPU-seconds for each, so 32 cores need 3.0 s for the bytes alone.

**The fewest machines.** The links allow 1.89 s, and simulated steps take 2.31 s, so the links must be nearly full. Virginia's add up to 26.1 Gbit/s each way. Its hosts send and receive that once, and its relays twice.
A virtual machine has carried 1.0 to 1.8 Gbit/s each way. That makes 15 to 26 hosts and 29 to 52 relays a site, or 265 to 469 machines, with nothing to spare. A small cluster comes first, to find what a machine carries with each number of cores.

### What a machine carries

On 32 machines with an MTU of 9,000, `iperf3 -P 4` ran both ways between pairs:

| Cores | Machines | Median, Mbit/s each way | Least |
| --- | --- | --- | --- |
| 1 | 2 | 1,203 | 1,089 |
| 2 | 10 | 1,661 | 901 |
| 3 | 10 | 1,511 | 804 |
| 4 | 10 | 2,128 | 1,062 |

More cores buy little, and the slowest machine counts. At 0.8 Gbit/s a site needs 32 hosts. We gave those 2 cores, and Larkspur's own 40 relays 3: **433 machines.**

The small cluster also rehearsed about that load for each machine: three sites of 6 relays and 4 hosts, links of 1,650 Mbit/s, and 585 MB. One run each, with hosts and relays started together:

| | Steps, s | Mean | Bytes |
| --- | --- | --- | --- |
| 97d43fa | 2.46, 2.42, 2.54, 2.61, 2.64, 2.71 | 2.56 | 1.10 |
| with the first option of [shapers.md](shapers.md) | 3.03, 2.60, 2.35, 2.15, 2.64, 2.20 | 2.50 | 1.00 |
| 9d5efc6 | 2.63, 2.38, 2.64, 2.19, 2.20, 2.38 | 2.40 | 1.01 |

### Every run on 433 machines

The network was [as above](#the-network), with an MTU of 9,000, CUBIC, socket buffers of up to 32 MB, and `lane_mbps: 200`. 9d5efc6 wrote the files and keys for all runs.
Each run started every process afresh, the hosts 5 s after the relays, with `braid bench -b 3e9 --rings 512 -w 0 -n 6 --gap 6s --json`. Four runs had two more steps:
0.7 to 0.8 s into the seventh one of Virginia's relays was killed, and into the eighth every site's lead.
All 192 hosts checked every element of all 58 steps. None was wrong, and no step was retried. The runs are in order; speeds vary between them, and processors by up to a factor of two.

| Commit | Six steps, s | Mean | A relay killed | Every lead killed | Bytes | CPU, s: relays, hosts |
| --- | --- | --- | --- | --- | --- | --- |
| 4628014, the machines' first traffic; two steps | 4.93, 3.57 | 4.25 | | | 1.09 | |
| 4628014 | 6.70, 3.16, 3.64, 3.98, 4.12, 3.87 | **4.25** | 3.09 | 3.16 | | 1,781, 3,037 |
| 9d5efc6, while spare machines were being added | 6.62, 3.49, 5.57, 3.97, 3.74, 3.33 | 4.45 | 3.51 | 3.37 | | 2,005, 2,982 |
| *36 machines swapped* | | | | | | |
| 8f6ad96 | 3.06, 2.68, 2.82, 2.65, 2.50, 2.50 | **2.70** | | | 1.06 | 1,674, 3,027 |
| 9d5efc6 | 3.56, 2.87, 2.90, 3.12, 3.28, 3.32 | 3.18 | | | 1.05 | 1,874, 2,918 |
| 8f6ad96 | 3.49, 3.46, 3.01, 2.83, 2.80, 2.84 | **3.07** | | | 1.08 | 1,701, 2,909 |
| 9d5efc6 | 2.89, 2.83, 2.93, 3.07, 3.20, 3.50 | 3.07 | | | 1.06 | 1,789, 2,795 |
| 8f6ad96 | 2.82, 3.04, 3.30, 2.95, 2.98, 2.67 | **2.96** | 3.17 | 3.28 | | 1,664, 2,914 |
| 9d5efc6 | 2.96, 3.07, 2.99, 3.18, 2.90, 3.11 | 3.04 | 3.21 | 4.05 | | 1,803, 2,735 |

Killed relays took their counts of bytes with them. CPU is for start-up and six steps; the hosts' includes making and checking the data. Hosts' starts lay within 53 ms, and each step's longest time by a host's own clock adds 0.01 to 0.03 s to a mean.
A relay held at most 156 MB.

**So the mean is under 3.0 s, at 2.91 against 3.09, but one run of three is not.** The two commits' ranges overlap.

**Starved machines.** In the first runs the worst relays lost 50 to 60% of their processors to other tenants, and the worst host 48%; Braid named that host. We swapped the machines that had lost most, three to eight a site, counting a host's loss 1.7 times.
That choice was made after seeing those runs, and once. By the last pair other machines were losing 35 to 40%, and in every run some hosts' machines were 95% busy or more. We suspect them of the spread, and have not shown it.

**A first measure that was far too low.** Three links began at 5 to 25% of their capacity. A new trunk has one lane, and we think that theirs ran on starved relays. The [bound on probes](shapers.md) then let one climb only from 159 Mbit/s to 625, 1,129, 1,630, 2,511 and 3,204, a step at a time.
8f6ad96 loosens it. That came with the swap, so neither has a figure of its own. First measures are still poor: in the next run one link of 1,166 Mbit/s began at 447.

The two clusters took 463 core-hours.

## Wrong guesses

- We sized the 433 machines with none to spare, because the small cluster had no very bad one. Among hundreds there always are some.
- On 25 machines the fastest links ran at a third of their capacity, and we blamed having one lane for each. Two lanes gained only 0.15 s. We did not find the cause, and
  rate control changed before the next run.
- We expected the machines' CPU to give way first. It was the table, until the full rate.
- We expected four hosts to cost a machine what one with four times the bytes does. They took 7.0 s against 5.0.
