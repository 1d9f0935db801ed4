# An elastic job was lost 30 s after two ranks died

**Showed.** Two sites of two hosts lost one's first host and the other's second. The two that lived held every part, and got `ErrJobLost` before the relaunch.

**Found by** an independent check, on real processes.

**Cause.** Only a first host spoke for its site, so the rest were taken to have lost the state once it had been silent for 30 s.

**Fix.** A host whose first host is away tells the members, and the sites with reserves, that it has its seat. They count that. It costs a notice to each such site in every heartbeat meanwhile.

Seed 301872 of `TestSuccessionSeeds` on 352f6118 showed the same mistake beside a spare: the replaced first host's error was taken for its whole site's.

**Test.** `TestAHostWhoseFirstHostIsLongAwayStillMendsTheJob`, `TestAHostWhoseFirstHostIsLongAwayStillRevivesTheJob` and `TestAJobIsRevivedOnceASpareHasStoppedItsLastFirstHost`.
