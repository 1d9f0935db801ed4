# A survivor and a new host revived a fixed job

**Found by** going through each pair of a fact's writers and readers, for those that share only one disk.

**Showed.** In virtual time, with one bad disk each:
- A host crashes, the other freezes, and founders fence just half of the panel. That half loses its disk. The survivor wakes, takes a new host in, and commits after the relaunch.
- A job on one site replaces a host while other sites are cut off. Its only voter's disk is put back. A new first host meets the replaced process, and the run has two histories.

**Cause.** Founders asked for more than half of a panel only if the run was elastic. And a view that one voter had chosen could commit before any other relay had it.

**Fix.** They ask that of fixed runs too, and fence two relays of one on a single site. A view that a single voter chose commits once a second relay has it. If that voter has restarted, the next waits for all the job's witnesses.

**Cost.** A fixed job with one live relay cannot take a restarted host back while every other site is cut off.

**Test.** `TestWhatIsLeftOfAFixedJobTakesNoNewHostInAfterARelaunch`, `TestAFixedJobOnOneSiteHasOneHistoryThoughItsOnlyVoterForgetsAView`.
