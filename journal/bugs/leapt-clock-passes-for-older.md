# A successor whose clock has just leapt is stopped in place of the old process

**Showed.** In the simulator, when both processes of a host ran, and a peer had met neither. No step was wrong.

**Found by** the simulator, in seed 3311.

**Cause.** Peers go by the ages that the processes give. A process knows a leap of its clock from a pause only after a second of its site's clock.

**Open.** Ages cannot settle it. The site's relays would have to number a host's processes on disk, as [for two of nearly one age](both-processes-are-dismissed.md). That has not been tried.

**Test.** `TestASuccessorWhoseClockHasJustLeaptIsNotDismissed`, which is expected to fail.
