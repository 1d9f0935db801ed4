# An elastic job was lost when every site lost a host at once

**Showed** by reading the promises. If the sites lose different hosts, each part of the state still lives at some site. All got `ErrJobLost` even so, and went back to their checkpoint.

**Found by** reading; whose, was not recorded.

**Cause.** A site was left out as soon as it had lost a host, and its other hosts then gave up the state.

**Fix.** `commit/mending.go`. A site of several hosts is left out only once another member has heard from all its own hosts since that loss, or if no member can be made whole. Until then it keeps its seat, and steps abort
as *too few sites*, so its callers come round and share their parts. The hosts that lack the state fetch it as a team. Their site then gets a new seat, to which its other hosts move without fetching.
Voting is as it was. Keeping the old seat was considered, but a replaced process would then still have counted as a member.
The simulator found two bugs in the first form. A site that was left out just as it had been mended was given the seat that it had asked for, though its hosts had given up.
And a host that closed the job after its vote gave up its seat at once, and was told *excluded* of a step that committed.

**Cost.** One round trip of the LAN before a site of several hosts is left out, and new fields in the notice and the record. Such a job now waits for its hosts, where it used to be lost.
[Under PyTorch the bug remains.](every-site-loses-a-rank.md)

**Test.** Simulator: `TestAnElasticJobOutlivesTheLossOfAnotherHostAtEverySite`, `TestAnElasticJobIsMendedFromWhatEachSiteHasLeft`, `TestAnElasticJobIsMendedAfterARankHasDiedAtEverySite`,
`TestAHostThatHasVotedKeepsItsSeatUntilItKnowsTheOutcome` and `TestCasualtySeeds`.
