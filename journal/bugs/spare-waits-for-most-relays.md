# A spare waits for most of its site's relays

**Showed.** An independent check. In a job of two members, a site loses its first host and half of its relays. Its spare did not get in until more than half were back.

**Found by** an independent check.

**Cause.** The old host may be alive beside the other half.

**Fix.** Relays that fell silent while the old host still ran [no longer count](spare-beyond-a-split-lan.md). Where half go at the same moment as the host, [one of two cases has to wait](../limits.md#beyond-any-fix), and this is the one whose wait always ends:
the job names the relays, and goes on once one of them runs again or has left the cluster file. The other case would lose the job when its relay came back with no notes.

**Cost.** That wait now also follows a restart of the same host, which cannot be told from a second machine of that number.

**Test.** `TestASpareWithHalfOfItsRelaysGetsIn`, `TestOneOfTwoNeedsMoreThanHalfOfThePanel`.
