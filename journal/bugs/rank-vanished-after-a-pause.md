# A rank vanished after a pause (not reproduced)

**Showed** once, in one of four drawn runs of elastic training: a rank ended with no traceback. Its exit status was not recorded, and the trial's scripts were not kept.

**Found by** an independent trial of elastic training (its seed 7102).

**Cause.** Unknown. Nothing in the client exits or sends a signal by itself.

**Tried.** Another drawn trial, on real processes, recorded the status and signal of every rank. It ran the documented scripts under DDP and FSDP2, and killed, cut and paused ranks, agents and sites for 2 to 60 s.
In 35 runs, with about 270 faults of which 170 were pauses, each of some 340 ends was a success, a traceback, or the trial's own kill. 33 runs gave the model that one process computes.
The other two met the trial's time limit on a starved machine, while they were still committing.
An independent check seemed to see it once more, at a site of ten ranks with `BRAID_SITE_REDUCE=native`. In that layout, 70 pauses of ranks and agents, of up to 20 s, ended none.
On the same machine one rank of a drawn program, which nothing had paused, died of SIGKILL. The kernel had killed nothing for memory. Other fault tests ran beside it, with only 32,768 process ids, so a signal for a stale id may be the cause of all three. That was not shown.

**Fix.** None for the cause. A second reading found two ways in which a rank could end with no word, and each now says why. Neither is known to be what the trial saw.
- `braid agent -- COMMAND` and the lab only passed on the status of a command that a signal had ended, as for want of memory or a crash in native code. A shell would have named the signal, but saw an ordinary exit.
- A rank whose script gives lesser ends than its neighbours' passes over all its epochs, and returns.

A third reading found that the tests themselves sent SIGKILL to stale ids. The fork server reaps a rank at once, but `Process.kill()` signals its id unless the parent has polled it since, and the tests' clean-up had not.
A busy machine used all 32,768 ids in under two minutes, and a thread's id kills its whole process. The clean-up now polls first. That could end any rank on the machine with no word, but is not shown to be what ended these.
In the product, the only SIGKILL that a rank can get is the lab's, when its `braid lab exec` dies.

**Test.** `test_a_rank_that_has_ended_is_not_killed`, `TestASignalThatEndsTheCommandIsNamed` in `internal/run/cli`, and `test_a_rank_that_passes_over_all_its_epochs_says_why` in `python/tests/test_elastic_relative_ends.py`.
