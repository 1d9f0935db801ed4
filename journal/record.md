# Hosts keep the record of steps

**The problem.** Tried as an operator would, a run of 1,550 steps was counted as 9. Steps were [inferred](watching.md) from the backlogs in the table, by the controller. Any that were less
than 0.3 s apart merged, as did those of different jobs. Aborts could not be seen, times were 0.3 to 0.5 s short, and all was lost when the controller restarted.

**The choice.** Each host records a step once, when its caller is first told the outcome; one that nobody asks about is recorded when the next begins or the job closes.
That feeds counters, an optional log, and a short status in the host's report to its relays. The sampling is gone. What the table still adds is the machine or the link behind a site that was awaited.

| Not built | Why |
| --- | --- |
| every host sends each step to the controller | it dies with the controller, and adds a message to each step |
| `braid status` asks the hosts | an onlooker has no host's name, and so no streams; and hosts need have no admin port |
| every site reports every job | a status is about 100 bytes, and every row crosses every link 25 times a second. So a host reports a job only while the table shows no better placed one that does |
| old jobs' counters added to one "others" series | `increase()` would count them twice. They are dropped, and one counter for the host has all steps |
| a library that rotates logs | it would be linked into every program that embeds an endpoint, and we would still need the queue and the count of drops |

## Whom a step waited for

This was the hard part, since nothing new may be sent for it.

| Tried | What was wrong |
| --- | --- |
| the sender of the chunk that ends each wait (argued) | a late site's data comes through others, so the tree's root is blamed |
| the ledger's suspect (argued) | while all are at work it names the first of them, for the whole transfer |
| the suspect, but only if it is silent, or has sent nothing for an unfinished operation, or this host has voted | right for a site that begins late. One that begins in time and is 1.2 s late with its operation was charged to a link by all six other hosts: for 1.5 s, sites do not tell each other that their callers wait |
| also, the leader charges the wait to whoever says last that it has begun | the first site is now right at once. But at the others, a site that was named for a moment, as news crossed, was charged the 1.5 s before it |
| **a suspect gets the time before it was named only if it stands for 0.3 s, or to the end** | kept. The docs say which hosts know what, and when |

I had guessed that the ledger's suspect would be good at every host. A site's other hosts hear it only with heartbeats: one said that it waited for an innocent site, 2 s into a run of timeouts.
They now ignore it for 0.6 s, and after a timeout the status gives that abort's reason.

Two more guesses were wrong. A job whose first host hung was shown as "computing", since that was the host that reported it; a host that has waited a second now speaks up too.
And a restart of an agent put an abort on record that no rank had seen, because the roll call got its purpose only as it voted.

## What it costs

The machine was shared and overloaded, so differences of under a tenth in whole times mean nothing. The shares are from a profile.

| | Without | With |
| --- | --- | --- |
| making one record (`BenchmarkRecord`) | | 0.5 µs; 1.4 µs with a log |
| CPU for a four-byte step of three hosts and three relays on one core (`BenchmarkSmallStep`, six runs each, in turn) | 1.28 to 1.59 ms | 1.45 to 1.59 ms; 1.31 to 1.72 ms with logs |
| of that, timing and counting | | 0.9%, or 4.5 µs a host |
| of that, the logs' own goroutines | | 2.8%, or 14 µs a line |
| the main job at scale 200, with one relay and host a site: mean sync | 2.84, 2.84, 2.82 s | 2.70, 2.86, 2.93 s |
| its control bytes, of 630 MB | 30.0, 29.9, 29.7 MB | 29.8, 30.9, 31.0 MB |

The worst case is a site that reports 32 jobs: about 2 kB more in its row with names of 30 letters, or 0.4 Mbit/s on each link under load. That is computed, not run.
The log is off by default only because a host may have no disk to spare.

## Capturing the network

Lanes count the bytes of chunks, and a scenario counts packets, so a capacity is divided by 0.95 and by what loss leaves. After 3 s under load, links of 20 Mbit/s were
captured as 20.1 and 20.7, and links of 12 as 11.4 to 12.3. Round trips were within 0.2 ms, and a loss of 0.5% came out as 0.35 to 0.62%.
The job's 4 MB came out as 4.8, since it is one host's bytes times the hosts, and that host had three of five shards.
