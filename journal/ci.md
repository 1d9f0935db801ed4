# The suites run side by side

**Problem.** CI took 32 minutes on 32 cores, and most cores were idle for most of that. Its stages ran in turn. On 9d5efc6, measured beside each other:

| stage | minutes | minutes of CPU |
| --- | --- | --- |
| Go's tests, most of it the simulator | 8.5 | 60 |
| real processes: chaos, then the lab | 8.0, then 4.6 | 34 |
| Python | 8.3 | 73 |
| the race detector, 10.8 minutes of it the simulator | 11.2 | 99 |

**Choice.** `make test` runs five suites at a time on 32 cores, and one on fewer than eight. Those in virtual time are under `nice`, so that they give way to those that watch a clock.
Tests on real sockets are raced afterwards, as they always were. With the new tests the whole is 230 minutes of CPU, so 7.2 minutes is the floor. On 96efe5d it took 10.6.

**Work that was repeated.** The race detector no longer runs the simulator's scripts, `TestPartitionAtEveryMessage` or the models. A simulated world is one goroutine, and spin is not Go.
All of them still run without it, and the seeds, whose worlds run side by side, run with it. We did not time these cuts one by one.

**What failed.**
- At first each suite installed what it needed. The linters need little, so they took the free places, and Python began after seven minutes. All is now installed first.
- Running the suites together found [a bug of the lab's](bugs/lab-drops-a-nodes-first-packets.md).
- With the detector beside everything else, and other work that took the load to 230, two tests of stopping forwarders failed, and a third hung. A stopping forwarder waits only 3 s for a far program's data;
  that this was the cause is inferred. In the same run Ray's four launches passed their 400 s, where they need about 110.
- 96efe5d raced that package alone. An independent check called that a lighter load than before, so it is back among the other packages.

## One stage

**Problem.** By bfd7c2bb the whole took 40 minutes, and the tests on real sockets were raced only after all else had ended.

**Choice.** All suites are now in one stage, and `scripts/timed.sh` prints each one's time. The root's tests run in parallel, which took them from 241 s to 145, and so do the planted bugs.
Python starts with the tests in `python/tests/longest.txt`. The simulator's seeds have a memory limit of 20 GiB, since they had reached 57 GB.

| suite | seconds | commit |
| --- | --- | --- |
| race-sim | 768 | 0b600ef1 |
| Python, with 7,519 s of CPU | 707 | about fa5d22f2 |
| race-timeless | 636 | 0b600ef1 |
| the simulator, with 95 minutes of CPU | 624 | c7e081c0 |
| e2e-chaos; e2e-lab | 458; 361 | 0b600ef1 |
| race-timed; unit-timed | 365; 246 | 0b600ef1 |

These are from separate runs. CPU is the limit now, and Python and the simulator use most of it.

**What failed.** Beside other work, at a load of 200 to 450, `test_starts`, `test_ray` and `test_versions` ran out of time. `TestAFinishingForwarderEmptiesItsBacklog` failed there too; it passes alone, and was not traced.

## Three tests that failed only sometimes

The whole run on 3e92274a took 19 minutes, and failed in two tests of `e2e/lab`. The next, on the same code, passed those and failed in one of Python's.

- `TestASickRelayIsNamed`, with 5% loss, called a healthy host slow. The lossy relay's own connection to that host was choked, and its checkups looked clear. A relay that loses packets to several peers now accuses no host. The test is unchanged. It passed 15 times of 15 on a crowded machine, where the old code failed once in at most 20 runs, which is little proof.
- `TestASmallMTUThatTheKernelKnowsOfIsNoBlackHole` found TCP four times as fast as UDP. By its log, UDP's capacity had collapsed with the MTU, and the trial ended before the lanes were called down. A trial or a choice is now dropped once TCP has delivered for half a second with UDP down. The test is unchanged.
- A test of DiLoCo said that a rank hung. I first looked for a deadlock at its exit, and was wrong: the durations showed that the test took 122 s even when it passed. A loss is said after the job's patience, which the test had set to its own limit for a hang. It now sets 20 s.

A later run found a fourth: in `checkpoint_ranks.py` one rank looked for leftover files while its neighbour was marking the folder for the next save. A barrier now follows the look.

With dealt groups, weights, calendars and diversions, the whole took 25 minutes on 10bcf284, beside other work, and 532 minutes of CPU, which is 16.6 on 32 cores. The simulator's two suites end last: most of their tests run in turn.
Alone, on 9ce1b185, it passed in 20.8 minutes.
