# Tests that passed by luck

CI once failed because chaos missed the planted `excluded-input`. We then ran the tests on real processes with too few cores, and timed their waits.
That found three kinds of luck. One was a bug in the product, and no test's limit was moved.

## A planted bug that hid itself

The run reported only that the elastic job had stopped. On three cores it did so in 2 runs of 7, and the other five stopped too, just after their wrong sum.
The planted bug kept a finished step's results at *any* change of members. When a site *joined*, the others kept theirs, and the newcomer waited for ever. A run
ends at its first hang, so it often had only one chance at a wrong sum: a site that leaves after five commits, 150 ms into a step. That fell just after a partition had healed.

- The bug now strikes only when sites leave, so the run goes on and has many chances.
- `--calm` puts the first chance before the first fault, and there the site waits for its own results and for a second more.
- `--calm` also lets `false-silence` strike at step 15 again.

Each of the thirteen planted runs was then made five times or more, on two cores, and ended as it should.

## A test that failed half the time, and was right to

`TestLanesUseManyPortsWhereEachFlowIsLimited` failed once, and the same lab stayed slow in 15 runs of 26. There were two causes.
[A way's turn](firewalls.md#policers) counted time in which the link was not the limit. And about one policed link in three was taken to be shared with tenants,
which suspends the turns: the bucket smooths the pulses, so a link of 250 kB/s seemed to be one of 700, and was pressed until it lost 30%.

| under `--udp-mbps 2`, 14 to 16 labs at once | the slowest had chosen TCP both ways after |
| --- | --- |
| a link stops being shared if it has a bucket and does not deliver its claim | over 50 s, in five labs or more: so small a bucket is not measured |
| if it drops, with no word of a bucket | 37 s, but two tests beside real tenants failed |
| if nothing has queued in 30 pulses | 44 s |
| that, with loss not counted as delivered, and the moment between two steps not taken for a pause | 29 s |

## One lab for each core

A small lab keeps 1.1 cores busy, and `go test` runs one test for each core. So the machine was full, whatever its size.

| labs at once, on 12 cores | |
| --- | --- |
| 8 | all passed, and the longest wait took 27 s of its 60 |
| 12 | all passed but the test above |
| 24, as on a machine half as fast | 7 failed, and one step took 118 s |

`e2e/lab` now runs one lab for every three cores. `GOMAXPROCS=2` in the nodes saved nothing.

## The simulator's scripts in other worlds

A script runs in one world, and any change of bytes or draws makes that another. `-seed N` tries others. Of 63 scripts on paths, the quick ones were run in 31 worlds and the 10 slowest in 9.
That, and the slow links' scripts in more, found [one](bugs/slow-lanes-share-and-starve.md), [two](bugs/half-alive-ways-are-left-slowly.md), [three](bugs/idle-lossy-relay-is-named-late.md) faults of the system.
Two scripts can still fail by chance: `TestALinkWhoseQueueOutlastsEveryTimeoutCarriesChunks` did in 1 world of 240, and an idle relay's loss of 1% was named late in 1 of 600.
