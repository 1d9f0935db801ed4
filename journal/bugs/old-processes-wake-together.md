# Replaced processes that woke together committed on

**Showed.** Most of an elastic job's first hosts, or all of a fixed job's hosts, are paused. A new run of that name takes their places, commits, and ends. The old ones wake, and commit on in their own run, with no error, though every relay knows of their successors.

**Found by** an independent tester.

**Cause.** Members that make a quorum never asked their relays before a commit, and an elastic one heeded them only if it was alone or half.

**Fix.** An elastic member now stops (`ErrReplaced`) as soon as one of its relays shows a later founding's mark in place of its own. It asks once a second.
Another independent tester found that a run which did not list the old one's site left no such mark there, once an idle process had answered for that host. Its founders now put one in place of any that they have passed over.
At first that also stopped a healthy member of another job of the same name, which the founder's host had left. So a host that answers from a job keeps its mark.

**What that left open.** It may commit a step before that answer comes. It is not stopped if it was a spare at a site that the new run does not list, or if the founders' three tries to leave their mark there are lost.
Nor is it if its own site's relays have all restarted since the new run, even in turn, though a third member's keep that run's marks. If the new run is still going, that is the one that ends, as founded twice.
To heed other sites' marks would let a younger second founding, or an earlier one whose clock was ahead, stop a healthy job. That was judged by reading, and not tried.
A fixed job's hosts ask only when a view ends or a connection is new, so they go on. To close that, every commit would have to wait for relays, and would need the [rules that lost jobs](relays-forget-a-successor.md) when those fail. That was not built.

**Cost.** A site that was passed over counts as having had a seat until that name is next run there.

**Cure.** Founders [fence the last run](../names.md) on the relays' disks before they begin, and each site asks its relays in every step. The guess about the cost was wrong:
one answer is enough, and it comes while the data travels. The founders bear the rest, since they need every relay of one site.

**Test.** `TestOldHostsOfAFixedJobThatAllWakeTogetherCommitNothing`, `TestOldMembersThatWakeTogetherCommitNothing`, `TestOldMembersWhoseOwnRelaysHaveForgottenAreStoppedByAThirdSites`; simulator, `TestLaunchSeeds` and the planted `no-fence` and `no-check`.
