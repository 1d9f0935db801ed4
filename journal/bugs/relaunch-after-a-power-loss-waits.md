# A relaunch after a loss of power waits for a relay that is long dead

**Found by** design: it is [the price of bearing a bad disk](../lone-disk.md#who-waits).

**Showed.** The last run was on one or two sites, and no relay saw a process of it end. One dead relay stops the launch, which names it.

**Cause.** The old run may be alive, and that relay only cut off. With it at one site and a bad disk at the other, the run would go on.

**No fix is safe.** [The proof](../limits.md#beyond-any-fix) is with the other limits. A move that takes a relay back could wait for three witnesses, and founders could then lack one. That was built once, and a running job then waited though each of its sites had a live relay.
A launch has no state to lose. Taking the relay out of the cluster file ends its wait, and so does another name.

**Test.** `TestALaunchAfterAPowerLossNamesARelayThatIsLongDead`. `TestALaunchThatPassedOverASilentRelayWouldLeaveTwoRuns` plays the proof.
