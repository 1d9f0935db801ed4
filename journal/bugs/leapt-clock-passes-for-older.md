# A successor whose clock has just leapt is stopped in place of the old process

**Showed.** In the simulator, when both processes of a host ran, and a peer had met neither. No step was wrong.

**Found by** the simulator, in seed 3311.

**Cause.** Peers go by the ages that the processes give. A process knows a leap of its clock from a pause only after a second of its site's clock.

**Fix.** Peers go by [the first bulletin that each process heard](both-processes-are-dismissed.md), in which no clock has a part.

**Open.** Bulletins are numbered within one life of one lead, so ages still decide between processes that started under different ones. Carrying the numbers on from lead to lead was weighed and dropped: a lead that was paused would give lower ones later.

**Test.** `TestASuccessorWhoseClockHasJustLeaptIsNotDismissed`. `TestASuccessorUnderAnotherLeadWhoseClockHasJustLeaptIsNotDismissed` is expected to fail.
