# A successor whose clock has just leapt is stopped in place of the old process

**Showed.** In the simulator, when both processes of a host ran, and a peer had met neither. No step was wrong.

**Found by** the simulator, in seed 3311.

**Cause.** Peers go by the ages that the processes give. A process knows a leap of its clock from a pause only after a second of its site's clock.

**Fix.** Peers go by [the first bulletin that each process heard](both-processes-are-dismissed.md), in which no clock has a part.

**Second fix.** Bulletins are numbered within one life of one lead, so ages still decide between processes that started under different ones. If one is the older only by time in which it was not awake,
a peer now dismisses neither for two seconds. By then a process knows whether its clock has leapt.

**Cost.** A process that was frozen for most of its life is dismissed up to two seconds later.

**Tried,** on paper. Carrying the numbers on from lead to lead: a lead that was paused would give lower ones later. Taking the process that has heard both leads for the older: after a split LAN, that is the successor.

**Test.** `TestASuccessorWhoseClockHasJustLeaptIsNotDismissed` and `TestASuccessorUnderAnotherLeadWhoseClockHasJustLeaptIsNotDismissed`.
