# Stalls on starved processors

**Open, with no test that shows them.**

**Showed.** A star's hub had one relay, which was stopped for 95 ms in every 100, and jobs made no progress for a minute. Apart from that, three runs on a machine with a load of 80 to 134
made none for 60 s, two of them before any fault. Steps of `herd.json` once took 40 and 70 s at a load of 50 to 117.

**Found by** [the check of the speed work](../check-of-speed-work.md), find 9; [the last check](../last-check.md), find 3; and [the work on lanes](../lanes.md).

**Cause.** Not found for the hub. Where all machines are starved, [each change of lead shrank the links](new-lead-shrinks-its-links.md), which stopped steps in the simulator and is fixed. Part of `herd`'s may have been [chunks that ignored the plan](queued-chunks-ignore-the-plan.md), which gave steps of 28 s.

**Tried in vain** to show the first in the simulator, on a star of five whose hub is stopped likewise.

| Work | Healthy | Starved |
| --- | --- | --- |
| two steps each of 4 jobs | 1.3 s | 1.7 to 2.3 s |
| two steps each of 16 jobs | 3.2 s | 10.4 s |
| a step of one job, after the hub has restarted | 0.3 s | 2.4 s |
| the same on links of 100 kB/s | 3.4 s | 5.5 s |

A simulated process does any amount of work in the 5 ms that it gets, and a real one cannot. So a test needs real processes, or a simulator that charges for work.
