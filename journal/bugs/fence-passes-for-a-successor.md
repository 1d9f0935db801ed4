# A host with no successor was told that it had been replaced

**Showed.** An elastic job was founded again after one site's first host had restarted. Another host there got `ErrReplaced`, which says to stop for good.

**Found by** the simulator, in seeds 301743 and 302746 of `TestSuccessionSeeds` on 352f6118.

**Cause.** A host that has lost its first host is told to join the new run. But it counted as having lost that only once the next was in its own job.

**Fix.** A new first host counts whatever job it is in. That costs nothing.

**Tried.** Counting a first host that is silent. It was a wrong guess, and both seeds still failed.

**Test.** `TestAHostWhoseNewDelegateIsInNoJobMayJoinTheNextRun`.
