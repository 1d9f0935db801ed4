# A fixed job waited, and said only that the sites had not agreed

**Showed.** Once, on real processes of ba4460d8, a job on two sites hung for a minute after every fault had healed. `braid status` said "the sites have not agreed yet".

**Found by** an independent check of the promises.

**Cause** of the message. If all of a site's hosts have voted and its relays have yet to pass the check, only that site named the relays. The others blamed themselves, in those words.

**Fix.** Every site now gives that site's reason, as in an elastic job.

**Open.** The hang itself has not come again: not in the same drawn cluster with twenty such jobs and 73 faults on ba4460d8, nor with one job and 101 faults on d68614d3.
The message fits a panel that could not move, but that is a guess.

**Test.** `TestEverySiteNamesTheRelaysThatOneWaitsFor`.
