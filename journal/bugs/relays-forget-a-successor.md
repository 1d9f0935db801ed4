# A replaced process went on if the relays had forgotten its successor

**Showed.** A process is cut off and replaced. Then its successor is cut off too, or ends, and the site's relays restart. The old process came back, and committed:
as the sole member of its elastic job, beside or after the successor's founding; or in a fixed job, from its own past, if every other host had restarted too.

**Found by** an independent reader of [what relays remember](spare-beyond-a-split-lan.md).

**Cause.** A relay with no mark counted as one that knows of no successor.

**Fix.** There are three, since the promise that a failed relay only delays leaves different room in each case.

- *A sole member with several relays* counts only lives that have been vouched for. Its mark names its panel, and a founder must have its own mark at all of those at one moment. So one relay that has not restarted is enough,
  and its answer vouches for the others' new lives. A later founding's mark at any relay stops the member. So does one at the other site's, for one of two members whose own relays have forgotten.
- *At a site of one relay* a founder must also leave a trace with half of some other site's, at that same moment. After its relay's restart, a sole member needs most of the relays of every other site, which have kept its own trace since before.
  At first it believed those in any life, and even beside a successor's trace if that was in their first answer, as an independent tester showed.
- *In a fixed job* each first host tells its own relays when a view first commits. Its next process gives the job up (`ErrJobLost`) if it is offered a past without that commit, or an earlier run's. So any restarted site's relays can find the old process out.
  An independent attempt to break this lost a job beside a relay that had slept through the start of its run, and knew only the run before. Runs are now ordered by their delegates' clocks, and an earlier one's note does not count.

**What that left open.** A fixed job's old process still goes on if the relays of its own site and of every restarted one have forgotten, or answer only after the job has formed again. It then sees just what it would had there been no successor.
So does a sole member with several relays, if up to half were cut off with it and the rest restart before its successor's founding and again after. Traces at other sites would tell, at the cost that every founder needs another site. That was not built.
So does one of two members, if all its own relays restart before and after, and the founder hears only those of the other site's that have restarted too. It then finds no mark, and leaves no trace. An independent tester showed that.
Every founder would have to wait for most relays of each site that it does not list, and a dead relay there would hold up a first launch. That was not built either.

**Tried.** The strict rule was built for a fixed job (`commit/custody.go` in a8ce94b): it formed again only on the word of some relay that had run since its last commit. That passed the open test, and was undone.
- It did not close the bug. A relay that had slept through the successor still gave its word.
- An independent tester lost jobs by it with no fault. One was the documented upgrade, between two steps, of sites with one relay each. Another was the upgrade of hosts from the build before. Two of 30,000 seeds waited for ever for a dead relay.
- To need most of one site's relays found that sleeper out too. But with one of two relays dead at each of two sites, any host's restart then stopped the job.

[Any rule that closes the gap does that](../limits.md#beyond-any-fix) at sites of two relays. So this is a choice, and no impossibility: the strict rule trades a wrong answer after five or more faults for lost jobs after none or three,
against the promise that a failed relay only delays. With three relays or more at each site a rule of majorities would cost less, and was not tried.

Notes on disk would not do. A relay that comes back with an old disk seems to have run throughout, and nobody who could correct it need be left.
For a sole member, the plain rule of half of the relays in known lives loses the job whenever most of them crash together. A founder has no state to lose, so it got the larger share.

**Cost.** A sole member with several relays is lost (`ErrJobLost`) if all that were alive restart at once: within about two seconds, or while it is cut off. That was 1 seed in 1,350 of the simulator's.
After a sole member's crash, a founder of that name waits for every relay that was alive in the member's last 10 s, and names them; another name avoids that.
After its only relay's restart, a sole member waits while another site is silent, and names it. It is [lost](sole-member-loses-every-relay.md) if there is no other site, or one whose relays it did not know beforehand in their present lives.
A founder at a site of one relay waits while it can reach no other site of the cluster, and takes two more round trips to one.
A founder that follows a crash takes one more round trip on the LAN. Notes are about 12 bytes longer, and a fixed job's view 8.

**Cure.** All of that has gone. A view's successor is now chosen on the disks of a panel of relays, so it has only one, and founders [fence the last run](../names.md) there.
The guess that disks would not do was wrong: one restarted voter is always doubted, which bears one old disk. What is left is [assumed](../limits.md#what-agreement-assumes).

**Test.** `stage/onerun_forgetful_relays_test.go` and `stage/onerun_quorums_test.go`, each with kept, old and empty disks; simulator, `TestLaunchSeeds` and the planted `stale-view`.
