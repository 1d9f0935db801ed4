# The lab's emulator

**Problem.** Every claim about Braid is measured on emulated links, so the links must be true at
about 2 GB/s over 30 links, beside some 50 busy processes, and must say when they are not. netem
is missing from many kernels, ours included, so packets pass through user space (`internal/lab/wan`).

## Decisions

- **A namespace for each node, not each site.** Nodes do not bind source addresses, so only a
  namespace lets one node be isolated, or the controller alone be delayed. Each node has its own TUN
  for other sites, and a veth to a routing hub for its LAN, which the emulator never touches. 336
  nodes take 0.7 s to add. Neighbours are static, since the kernel's table of learnt ones is shared by
  all namespaces and holds 1,024.
- **Queues are finish times, decided for each segment.** A burst is read once, in place, and written
  on as the runs that survive, each when its last segment is due and spanning at most 2 ms. So a
  packet is never early, and offload reaches the receiver. A test holds allocation at zero.
- **[As few threads as keep up](#fewer-threads), on a 200 µs tick while busy**, so that senders do not pay to wake them
  for each packet. When traffic is sparse a thread waits for the exact time.

## Fewer threads

With a thread for each site, a step of `thirty-two.json` cost the emulator 93 CPU-seconds, a third of all. A profile of two sites at 2.5 Gbit/s each way put
40% in going to sleep and waking, and only 40% in packets. It also showed something that we had not looked for: 26% in the Go runtime's monitor.
That takes the processor from a thread that blocks in `ppoll`, and then polls every 20 µs for a millisecond.

Now one thread begins with all sites, and one that works 70% of 50 ms gives half of its sites to a new one. A thread that has had work lately waits by a raw
system call. A number chosen from the scenario's rates was the other option; but the cost is by the packet, whose size the scenario does not say.

| CPU-s a GB; lateness in ms, mean / p99. One run each, four cores of a busy machine | one pair, 2.5 Gbit/s each way | `larkspur.json` at 1/50 |
| --- | --- | --- |
| a thread for each site | 1.02; 0.11 / 0.3 | 4.81; 0.11 / 0.5 |
| **as few as keep up, and raw waits** | 0.77; 0.11 / 0.5 | 1.87; 0.11 / 0.3 |
| and a tick of 500 µs | 0.64; 0.24 / 0.6 | 1.58; 0.24 / 0.6 |
| huge pages for the frames, against the second row | no change | |

On an idle machine of 32 cores the gain is far less. Medians of three runs, alternately; the later commit has other changes too:

| CPU-s a GB | before | after |
| --- | --- | --- |
| one pair, 5 Gbit/s each way | 0.98 | 0.99 |
| `larkspur.json`, wide | 4.18 | 3.24 |

Lateness was the same, 0.12 / 0.35 ms. **The aim of 0.4 times is missed** except at light loads. One thread cannot carry either of these, so both soon have several again.
We also suspect that waking a receiver on an idle core, which the emulator pays for, costs more than on a busy one. That was not profiled.

The longer tick doubles the lateness for a sixth of the cost, so it was left. For one pair little more can be had: two thirds of
what remains is the kernel's, in the two copies and in delivering to the receiver's socket.

## Tenants, jitter and bursts

Other tenants are real kernel TCP, not a model of it, because a capacity trace never pushes back: the lanes were tuned
to traces, and then gave way to anything that keeps a queue. Each tenant has a namespace at each end, off the LAN, and its
sockets belong to the lab's own process, so its goodput is read from a counter at the very moment a step begins or ends.
The price is that `cpu_s.emulator` includes the tenants: about 3 cores for `crowded.json` at scale 1/20, on a busy machine.

Jitter and outages are drawn in time, for each link, when a segment leaves the queue. Drawing outages for each packet
would have made them longer on an idle link than on a busy one. When the jitter falls, packets wait for those before them,
so they arrive in a bunch, as behind a real queue.

A separate emulator and client had measured the same code on these networks. Ours shows the same collapses, in single runs of two steps at scale 1/20
on a busy machine. Gloo does better on ours, and jitter costs Braid more; we have not found why.

| mean sync, s | separate emulator | ours |
| --- | --- | --- |
| one link, alone | 2.4 | 2.4 |
| beside one BBR flow | 18 | 19.2 |
| beside four CUBIC flows | 16 | 20.3 |
| 30 ms of jitter (ours: both ways) | 6.6 | 9.9 |
| `crowded.json` | 20 | 19.4 |
| Gloo on 8 connections, in the first four cases | 3.5; 7.3; 4.2; 3.9 | 3.0; 5.4; 3.1; 2.9 |

## Sick machines

A machine's `loss`, `delay` and `slow` must reach its LAN, which the emulator never sees. The kernel's own tools would not do,
since netem is missing. Sending every LAN through the emulator would add all hosts' traffic to its work in every run. So only while a fault lasts,
the machine and its neighbours get routes to each other by their TUNs, and the site's shaper handles those packets. Open
connections follow the new route, and shrink their segments to 1,500 bytes.

## Several clusters

A cluster's share is what the links carried for it until the first cluster finished. The obvious measure, its sync time
against an equal share's, cannot see unfairness at its worst: of two clusters that take turns, neither ends later than if they had shared.

The program that measured the next two sections, `bench/emulator`, has since been removed; dc550db has it.

## Being on time

`go run ./bench/emulator mesh`: `steady.json` at scale 1/10, 90% full of paced UDP bursts, 1.9 GB/s,
on 32 cores that other work also used. "Hogs" are processes that never sleep. One run of each.

| scheduling | hogs | lateness, mean / p99, ms |
| --- | --- | --- |
| nice -15 and a 100 µs slice (the first version) | 50 | 0.34 / 3.6 |
| **real-time (`SCHED_RR`), used where allowed** | 0 | 0.10 / 0.3 |
| | 50 | 0.13 / 0.6 |
| unprivileged, a 100 µs slice alone | 50 | 27 / over 50; only 1.06 GB/s got through |
| **unprivileged, and the nodes run at nice 10** | 0 | 0.13 / 0.35 |
| | 50 | 0.30 / 3.3 |

I had expected a short slice to be enough. It helps a thread to wake, but does not get it more than
an equal share of a core.

| burst | 10 kB | 29 kB | 59 kB |
| --- | --- | --- | --- |
| CPU-seconds a GB | 1.86 | 1.38 | 1.08 |

The aim was 1.5, so small bursts miss it. Idle, it uses 0.2 ms of CPU a second.

## Small packets

Gloo's all-to-all (480 paced TCP connections) made one thread a site up to 150 ms late. A profile
put a third of the time in the kernel's wake-ups, mostly of receivers. My first guess, page faults on
fresh buffers, was wrong: touching them early changed nothing there. With `ThreadsPerSite: 4`, which
spreads flows over a multi-queue TUN, the same load had a p99 of 0.45 ms. It is not the default:
every thread pays for its own tick, and 336 multi-queue devices took 34 s to set up.

## Calibration

`go run ./bench/emulator -seconds 20 links`. Loss is one way. "Ideal" is capacity less TCP's headers
and loss; Mathis is the formula for one Reno flow.

| link | ping, mean ms | loss counted | 16 BBR flows (ideal), Mbit/s | one Reno flow (Mathis) |
| --- | --- | --- | --- | --- |
| 100 Mbit/s, 30 ms, 0% | 30.30 | 0 | 95.9 (96.5) | 96.5 |
| 500 Mbit/s, 100 ms, 1% | 100.20 | 0.99% | 469 (478) | 1.7 (1.4) |
| 3 Gbit/s, 180 ms, 2% | 180.23 | 1.99% | 2,665 (2,838) | 0.5 (0.56) |

## Limits

- Lateness is measured at delivery. A packet's arrival is stamped when it is read, up to a tick
  late, and that is not counted; only reads missed altogether are.
- A receiving site's uplink is a second store-and-forward stage, and can add another 2 ms to a burst.
- Without access to `/dev/net/tun`, or without namespaces, the lab says why and runs unshaped.
