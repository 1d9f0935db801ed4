# A replaced process went on if the relays had forgotten its successor

**Showed.** A process is cut off and replaced. Then its successor is cut off too, or ends, and the site's relays restart. The old process came back, and committed:
as the sole member of its elastic job, beside or after the successor's founding; or in a fixed job, from its own past, if every other host had restarted too.

**Found by** an independent reader of [what relays remember](spare-beyond-a-split-lan.md).

**Cause.** A relay with no mark counted as one that knows of no successor.

**Fix.** There are three, since the promise that a failed relay only delays leaves different room in each case.

- *A sole member with several relays* counts only lives that have been vouched for. Its mark names its panel, and a founder must have its own mark at all of those at one moment. So one relay that has not restarted is enough,
  and its answer vouches for the others' new lives. A later founding's mark at any relay stops the member. So does one at the other site's, for one of two members whose own relays have forgotten.
- *A site of one relay* also leaves a trace of its founding with every other site's. After that relay's restart, a sole member gives those up to 10 s to answer before it commits.
- *In a fixed job* each first host tells its own relays when a view first commits. Its next process gives the job up (`ErrJobLost`) if it is offered a past without that commit, or an earlier run's. So any restarted site's relays can find the old process out.
  An independent attempt to break this lost a job beside a relay that had slept through the start of its run, and knew only the run before. Runs are now ordered by their delegates' clocks, and an earlier one's note does not count.

**Open.** A sole member at a site of one relay still goes on if that has restarted, and no other site's relays that knew answer within 10 s. So does a fixed job's old process, if the relays of its own site and of every restarted one have forgotten.
It then sees just what it would had there been no successor. So [the only fix](../limits.md#beyond-any-fix) is to give the job up in both cases: whenever a sole member's only relay restarts, or a fixed job's host restarts along with the relays.
That would break the promise that a failed relay only delays, for a far commoner fault, and was not done.

**Tried.** The plain strict rule, of half of the relays in lives that are known, loses the job whenever most of them crash together, or die in turn and are started again. A founder has no state to lose, so it got the larger share.
Any strict rule for a fixed job makes a restart wait for, or be lost with, relays that it has never needed.

**Cost.** A sole member with several relays is lost (`ErrJobLost`) if all that were alive restart at once: within about two seconds, or while it is cut off. That was 1 seed in 1,350 of the simulator's.
After a sole member's crash, a founder of that name waits for every relay that was alive in the member's last 10 s, and names them; another name avoids that.
A founder that follows a crash takes one more round trip on the LAN. Notes are about 12 bytes longer, and a fixed job's view 8.

**Test.** `forgetting_test.go`, `TestAnOldProcessOfAFixedJobWhoseRelaysHaveForgottenCommitsNothing`; `model/sole.pml`.
For what is open, `TestAReplacedSoleMemberWhoseOnlyRelayHasForgottenCommitsNothing` and `TestAnOldProcessOfAFixedJobCommitsNothingThoughEverySitesRelaysHaveForgotten`.
