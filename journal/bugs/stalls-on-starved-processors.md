# Stalls on starved processors

**Fixed in part.**

**Showed.** A star's hub had one relay, which was stopped for 95 ms in every 100, and jobs made no progress for a minute. Apart from that, three runs on a machine with a load of 80 to 134
made none for 60 s, two of them before any fault. Steps of `herd.json` once took 40 and 70 s at a load of 50 to 117.

**Found by** [the check of the speed work](../check-of-speed-work.md), find 9; [the last check](../last-check.md), find 3; and [the work on lanes](../lanes.md).

**Cause** of the others: not found. Part of `herd`'s may have been [chunks that ignored the plan](queued-chunks-ignore-the-plan.md), which gave steps of 28 s.

**Cause.** Not found for the hub. Where all machines are starved, [each change of lead shrank the links](new-lead-shrinks-its-links.md), which stopped steps in the simulator and is fixed. Part of `herd`'s may have been [chunks that ignored the plan](queued-chunks-ignore-the-plan.md), which gave steps of 28 s.

**Tried in vain** to show the first in the simulator, on a star of five whose hub is stopped likewise.

| Work | Healthy | Starved |
| --- | --- | --- |
| two steps each of 4 jobs | 1.3 s | 1.7 to 2.3 s |
| two steps each of 16 jobs | 3.2 s | 10.4 s |
| a step of one job, after the hub has restarted | 0.3 s | 2.4 s |
| the same on links of 100 kB/s | 3.4 s | 5.5 s |

A simulated process does any amount of work in the 5 ms that it gets, and a real one cannot. So a test needs real processes, or a simulator that charges for work.

## With a charge for work

The simulated relay now pays 20 µs an event, and shares its processor with rivals. At 5% and 2.5% jobs go on. From 1.7% down, which is what 5% comes to on a busy machine, they stalled in some worlds, and at 1% in all.

**Cause.** Acknowledgements waited over a second in the relay's own queue. The lead took the longer round trip for [a collapsed link](slow-link-with-a-very-deep-buffer.md), and started again from 4 kB/s, where the rate then stayed.

**Fix.** A lead whose own ticks have been 0.2 s late twice in a row does not do so (`relay/lateness.go`). Each of three jobs then commits 4 or 5 steps a minute at 1.7%, and 1 to 3 at 1.25%.

**Cost.** If a link does collapse behind a deep buffer just then, its rate falls only by the other signs.

**Open.** At 1% one world in four still aborts a step. Control frames alone are then more than the relay can handle, and hosts limit those by a link's bytes, not by a relay's events.
On real processes, before this fix, four such bouts on a star of five took 3, 13, 13 and 57 s. The last had TCP lanes, which this fix does not touch, and an elastic job with a patience of 1 s that had to leave a site out. The hub's own hosts kept seeming silent.

**Test.** `TestJobsAdvanceBehindAnOnlyRelayThatIsShortOfProcessor`. `TestJobsAdvanceBehindARelayThatControlFramesAloneOverload` is expected to fail.
