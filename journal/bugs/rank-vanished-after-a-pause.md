# A rank vanished after a pause (not reproduced)

**Showed** once, in one of four drawn runs of elastic training: a rank ended with no traceback. Its exit status was not recorded, and the trial's scripts were not kept.

**Found by** an independent trial of elastic training (its seed 7102).

**Cause.** Unknown. Nothing in the client exits or sends a signal by itself.

**Tried.** Another drawn trial, on real processes, recorded the status and signal of every rank. It ran the documented scripts under DDP and FSDP2, and killed, cut and paused ranks, agents and sites for 2 to 60 s.
In 35 runs, with about 270 faults of which 170 were pauses, each of some 340 ends was a success, a traceback, or the trial's own kill. 33 runs gave the model that one process computes.
The other two met the trial's time limit on a starved machine, while they were still committing.

**Test.** None, since there is nothing to show.
