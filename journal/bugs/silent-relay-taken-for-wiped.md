# One empty disk lost a job, beside a relay that was down

**Found by** an independent check of the agreement, on real processes.

**Showed.** A sole member's only relay got an empty disk, while a relay of another site had been down since before the job. It got `ErrJobLost` within seconds.

**Cause.** An elastic job believed only copies that it had seen before its own loss, so a relay that it had never heard counted as wiped.

**Fix.** A relay counts as wiped only once it has answered with another copy. The job is lost only if it would not be vouched for even if every relay answered (`Keeper.Lost`). Until then it waits, and names them.

**Test.** `TestASoleMemberWhoseDiskIsWipedWaitsForARelayThatItHasNeverHeard`.
