# A relaunch after a loss of power waits for a relay that is long dead

**Found by** design: it is [the price of bearing a bad disk](../lone-disk.md#who-waits).

**Showed.** The last run was on one or two sites, and no relay saw a process of it end. One dead relay stops the launch, which names it.

**Cause.** The old run may be alive, and that relay only cut off. With it at one site and a bad disk at the other, the run would go on.

**Open.** A move that takes a relay back could wait for three witnesses, and founders could then lack one. But a running job would then wait though each of its sites had a live relay.
A launch has no state to lose, and taking the relay out of the cluster file ends its wait.

**Test.** `TestALaunchAfterAPowerLossBeginsBesideARelayThatIsLongDead`.
