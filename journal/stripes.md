# Stripes, and what a relay still spends

A lane was one goroutine at each end, so one relay could not fill one link of 10 Gbit/s. Now a lane of over 4 Gbit/s is up to eight *stripes*
(`internal/relay/lane/stripes.go`). Each is a whole UDP lane, with its own sockets, numbers and keys. They pull from one queue, take equal parts of the lead's pace, and report as one.
Nothing above them knows, and a slower lane runs as before.

All figures are from `bench/costs.py` on idle machines of 32 virtual cores. Those differ by a third in speed, so only rows that were timed alternately compare well.

## What each change gained

`lane`: streams from four hosts through one relay to another, on loopback with an MTU of 1,500.

| | Both relays' CPU-s a GB | Gbit/s | Alternately with |
| --- | --- | --- | --- |
| 9d5efc6 | 4.24, 4.73, 4.77 | 6.0, 6.4, 6.8 | the next |
| [sealing once](sealing-once.md) | 2.88, 3.03, 3.02 | 7.7, 8.0, 7.1 | |
| 9d5efc6, with twice the bytes | 4.65, 4.15, 4.21 | 6.4, 7.2, 7.0 | the next |
| stripes, one wake for each of the lead's batches, and tails with no copy | 3.22, 2.81, 2.30 | 12.1, 11.6, **4.6** | |
| and processors kept between steps | 3.14 to 3.42 | 14.6 to 20.2, in six runs | itself |
| the same, on another machine | 4.12, 3.78, 4.01 | 22.5, 18.8, 19.2 | the next |
| and a busy port's writer woken only for batches (f2ef9f87; removed) | 3.77, 4.07, 4.08 | 18.2, 19.4, 23.3 | |

The three changes of the fourth row were not timed apart on an idle machine. Without the copies, `memmove` fell from 13% of the relays' profile to 5%, but the kernel's copies and the hash
rose by nearly as much: **the cost was the cache's misses, and whoever touches a chunk first pays them.**

**The run at 4.6 Gbit/s** was not traced. A like one on four busy cores was. Between steps the relays had shrunk to one processor, and doubling back took over 100 ms, in which the receiver's sockets overflowed. Loss with no queue
looks like a policer, so the lead slowed the link and tried other ways. A relay now keeps its processors for up to a minute after heavy work. The first step of all can still mislead the lead so:
in three of six runs it later gave many ports a turn.

## Options that were not taken

- **One sender that hands its writes to other goroutines.** The receiver costs as much as the sender (0.68 against 0.83 CPU-s a GB), and would have stayed on one core.
- **Several lanes that the lead knows of.** Credit, health, partners and reports would all have had to change.
- **Reading a queued chunk once in a tight loop, to fetch it.** The hash's share fell from 12% to 6% and the loop took 4%, which no whole run showed.

## What is left

At high load, by the profile of the fourth row:

| | % |
| --- | --- |
| the kernel's sockets and copies | 42 |
| sleeping, waking and other system calls | 19 |
| the lanes' and the relay's own logic, with first touches | 16 |
| the hash; sealing heads; copies; parity | 8; 6; 5; 1 |

The aim was 0.45 of 9d5efc6's CPU, **and is missed.** The first two rows alone come to about 0.4 of it. The plan's skeleton relay reached 1.1 CPU-s a GB with one thread to a shard and no
hand-offs, routing, pacing or repair. Here a chunk still changes threads twice in each relay, and more cores mean more misses.

**In Larkspur's wide shape nothing was gained,** against an aim of 0.6: 16.4, 17.2 and 18.8 CPU-s a GB with sealing once, and 16.4, 16.6 and 16.1 at 9d5efc6. Each relay there uses a twelfth of a core, and pays for events. The cipher was
only 10%, which about cancels the [10% that relays had gained](figures.md) since. Sleeping and polling are 26 to 30%, logic 25%, and writes to the LAN 11%, of which credit, checkups and bulletins are many.

That older 10% is **still not explained.** No function of Braid's own has grown by more than half a percent of the profile; the growth is in the runtime and the kernel, outside any goroutine. The 25 threads that each process now makes ahead are a suspect, and were not tried apart.
Of the later start, the profiles show a part: reading the cluster file has doubled, to 7% of the first five seconds, and each relay does it twice. Handshakes are 36 to 39% in both.
