# Scale, in the simulator

How does each cost grow with relays, hosts, streams and sites? Measured up to 1,009 nodes and 30 GB a step:

```
go test ./internal/lab/sim -v -timeout 0 -run ScaleBusy -sites 12 -relays 40 -hosts 44 -gb 30 -steps 1   # 25 minutes, 16 GB
go test ./internal/lab/sim -v -run ScaleColdAndIdle -sites 12 -relays 40 -hosts 44
```

## What was simulated

- Production endpoints, relays, controller and planner, with no faults. **Nothing is scaled:** every 56 kB chunk of a
  30 GB step is sealed, carried, checked and added. Only the buffers are shared: a site's ranks (8 a host, BF16) all use
  one input and one output, and each site's output is compared with the true sum.
- Steady links drawn from 1-10 Gbit/s, 30-180 ms and 0.1-2% loss. They are not Larkspur's. More sites keep the links of fewer.
- **Busy runs use ideal lanes**, which move whole frames, are told their link's capacity and deliver 95% of it. So they say
  nothing of rate control, or of how evenly a trunk's relays are loaded. **Cold and idle runs use the real UDP lanes.**
- Work takes no virtual time, and there is no TLS or kernel. CPU is the real time that a node's state machines took, for
  each virtual second, on a busy machine. It is a lower bound on a process's.
- The steps were measured before hosts spread their choice of lanes. [full-size.md](full-size.md) has later ones, with `-packets` for real lanes.
- Each row is one run, and the first step of its job.

## Steps

"Planned" is the size divided by the planner's own rate: no delay, and no commit.

| Sites | Relays | Hosts | Nodes | GB | Sync, s | Planned, s | Commit messages: in sites / between | Controller: CPU | longest plan, ms | in / out, kB/s | state, MB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 6 | 4 | 64 | 409 | 3 | 4.01 | 3.32 | 8,314 / 361 | 0.5% | 0.9 | 36 / 24 | 0.03 |
| 6 | 40 | 8 | 289 | 3 | 3.81 | 3.32 | 820 / 356 | 0.5% | 0.6 | 43 / 26 | 0.02 |
| 3 | 40 | 64 | 313 | 3 | 2.87 | 2.52 | 3,041 / 55 | 0.2% | 0.3 | 14 / 5 | 0.01 |
| **6** | **40** | **64** | **625** | **3** | **3.75** | 3.32 | 7,189 / 374 | 0.5% | 0.9 | 45 / 23 | 0.02 |
| 12 | 40 | 44 | 1,009 | 3 | 2.12 | 1.42 | 6,417 / 1,093 | 25% | 93 | 153 / 527 | 0.13 |
| 12 | 40 | 44 | 1,009 | 30 | 16.73 | 14.18 | 37,191 / 5,090 | 16% | 133 | 151 / 541 | 0.13 |

The last row was measured before the fix described below; the fix moved the row above it from 2.11 s to 2.12 s.

- **Relays and hosts do not matter** to sync time or to the controller. Forty relays are 6% faster than four.
- **Sites do.** From 6 to 12, the controller's CPU and its traffic out grow some 50 and 20 times. At 12 sites it keeps its
  250 ms period on one core, but its longest plan overruns the 100 ms that it aims for while there is work.
- Commit messages between sites go with sites squared, and not with hosts. Both kinds grow with a step's *length*, as
  most are repeats: about 4 or 5 a second for each host, and 20 to 25 a second for each pair of delegates, each way.

## Streams

6 sites of 40 relays and 64 hosts. 6 GB in all, in equal streams from each site to the next, dialled at once.

| Streams | Seconds | Most out of order at a host, MB | Chunks sent again | Controller: CPU | in / out, kB/s |
| --- | --- | --- | --- | --- | --- |
| 384 | 2.04 | 9.7 | 29 | 0.5% | 43 / 25 |
| 4,000 | 1.82 | 6.1 | 716 | 0.5% | 42 / 26 |
| 40,000 | 1.78 | 5.5 | 1,891 | 0.4% | 42 / 24 |

## Starting, and idling

Processes start within one second. "Start" runs from the end of that second until a first step of 1 MiB has committed
everywhere. Idle is ten seconds with the job still open, 45 s later. Pairs are the mean relay and the busiest, for CPU
and for bytes sent.

| Sites | Relays | Hosts | Start, s | Relay CPU, % | Relay WAN, kB/s | Relay LAN, kB/s | Host LAN in, kB/s | Controller: CPU | out, kB/s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 6 | 4 | 64 | 1.07 | 0.10 / 0.20 | 28 / 72 | 100 / 130 | 6 | 0.06% | 9 |
| 6 | 40 | 8 | 1.05 | 0.03 / 0.11 | 3.3 / 26 | 10 / 208 | 9 | 0.05% | 10 |
| 3 | 40 | 64 | 0.93 | 0.02 / 0.08 | 1.7 / 17 | 10 / 102 | 4 | 0.03% | 2 |
| 6 | 40 | 64 | 1.01 | 0.08 / 0.30 | 4.5 / 46 | 21 / 246 | 9 | 0.13% | 9 |
| 12 | 40 | 44 | 1.23 | 0.10 / 0.37 | 12 / 117 | 75 / 1,272 | 35 | 8.2% | 199 |

Connections are not measured but follow from the design: a host has one to each relay of its site; a relay has one from
each host, two with each sibling, and a lane to and from each other site. At 12 x (40 + 44) that is 144 for a relay.

## What gave way

- **All hosts begin in the same instant.** Each took an idle lane's whole window, and the overflow was sent again:
  26,663 chunks in the 3 GB step of 12 sites, and 158,477 for 40,000 streams. After the fix (bug 9 in
  [bugs-simulator.md](bugs-simulator.md)), 794 and 1,891. Counting a new sender at once, the first idea, only took
  33,586 resends of 4,000 streams down to 20,120: the windows had been given out before anyone sent.
- **A relay recounted every client's use of every lane at each tick,** which was 19% of the whole simulation's time at 625
  nodes. It now looks only at clients that have been sending.

What would give way next is the plan. It grows faster than sites squared, goes to every site, and is copied by the lead
to every sibling, all whether or not it has changed: at 12 sites an idle lead already sends 1.3 MB/s on its LAN.
