# Gloo and Open MPI on the same links

**Problem.** A speed-up means little unless the peers ran on the same links, tuned as well as we could.
`bench/peers` runs them on `larkspur.json` at scale 1/10, with BBR, large buffers and the best fixed
ring order. They neither encrypt nor commit, and connect before step 0.

## Connections

Mean seconds over 3 steps, 4 s apart; one run of each.

| form | connections: seconds |
| --- | --- |
| Gloo all-to-all | 2: 15.5, 4: 14.5, **8: 14.2**, 12: 18.1 |
| Open MPI all-to-all | 4: 15.8, **8: 15.5**, 16: 18.7 |
| Gloo ring | 6: 19.8, **12: 18.1**, 24: 23.4, 48: 22.5 |
| Open MPI ring | 8: 22.6, **16: 22.4**, 32: 24.3 |

Neighbouring counts differ by less than runs do: another 3 steps of Gloo's all-to-all with 8, 2 s
apart, averaged 12.5 s. One Gloo ring on one connection took 106.5 s (2 steps).

## Results

The file's own 12 steps and 22 s gaps, every sum checked; one run of each (`bench/results/peers.json`).

| peer | mean, s | worst, s | emulator's p99 lateness, ms |
| --- | --- | --- | --- |
| Gloo all-to-all, 8 at once | **15.4** | 20.1 | 3.3 |
| Open MPI all-to-all, 8 links | 16.3 | 21.4 | 3.0 |
| Gloo ring, 12 at once | 17.6 | 25.2 | 0.5 |
| Open MPI ring, 16 links | 22.1 | 28.7 | 0.4 |

**The machine was busy** with other work throughout (load average 39 to 270 on 32 cores). The
emulator kept up, but the peers may be somewhat faster on an idle one. The design's earlier figures
for the three forms that it measured were 16, 18 and 25 s.

## What went wrong

- With `btl_tcp_links` alone, my warm-up's messages each went over one connection. The driver now
  also raises ob1's limits on links for each message, and turns off emulated RDMA.
- Open MPI hung when both ends of a pair opened 16 links at once. Its warm-up now sends one way.
- A hung rank outlived a stopped run, since its daemon never heard the vanished network close.
  Daemons and ranks now die with their parents.
- The all-to-all forms overran one emulator thread a site, so the peers run with four (`emulator.md`).
