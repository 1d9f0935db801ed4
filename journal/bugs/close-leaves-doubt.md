# Closing a job left the others in doubt, or waiting

**Showed.** `close_leaves_doubt` and `leaver_strands_peer`. Two suspicions were true as well: only a first host answered for a closed job, and none did once it had joined that name anew.

**Found by** the independent checks before this round.

**Cause.** `Close` did not wait for the open step, nor for a seat that it had asked for. A closed job spoke only to a host that was behind, and only first hosts were asked.

**Fix.** `Close` waits for both. A closed job of fixed members still helps to abort a step that another has given up. A closed elastic job, or an endpoint that has none, answers that its seat is vacant.
A host with an open step asks a silent site's other hosts in turn. Closed jobs are kept, and tell their outcomes, after their name is joined again.

**Cost.** `Close` in a step takes a round of the protocol, or its 5 s if nobody answers.

**Test.** `TestClosingLeavesNobodyInDoubt`, `TestOneOfTwoGoesOnOnceTheOtherIsKnownToHaveGone`, `TestAnyHostOfAClosedJobTellsItsOutcome`, `TestAJobThatWasJoinedAnewStillTellsItsOutcome`.
