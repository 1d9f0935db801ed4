# A relay's key could deny the only note of a commit

**Found by** reading what is left once [a relay speaks for itself alone](relay-hides-a-run.md).

**How it showed.** Of three sites, one finds a commit chosen, has its relay [note that](most-first-hosts-restart.md), and tells its caller. Two first hosts restart.
The relay tells the survivor that it has no note, and the survivor abandons the step. It was the same in fixed and elastic jobs, with one relay a site or two.

**Cause.** One note was enough to tell of a commit, so writer and reader could share only the liar.

**Fix.** On several sites, a first host waits for notes at two voters of each panel. They may be at its own site, or at any site whose first host has accepted.
It asks its own at once. It asks the others at once if its site has one voter, and otherwise after 50 ms. A majority has accepted, so there are always two, and no site beyond that majority is needed.
A survivor reads the voters of every site but those that have sealed with nothing accepted. So it hears both voters, and one of them is honest.

A job on one site must go on with one live relay, which is [beyond any fix](../limits.md#beyond-any-fix).

**Cost.**

- A site with two voters or more waits for the second to answer, where it waited for the first. If just one is alive, each step takes 50 ms and a wide-area round trip more, until the panel has moved.
- If every site has one voter, each step takes a wide-area round trip more: 200 ms in place of 100 from votes to commit, among three sites 50 ms apart.
- [A majority waits for a note](majority-waits-for-a-note.md) if all but one of its voters restart just before a commit, where it took all of them.
- A survivor that has accepted, and finds no note, also waits for its own site's voters. If one of those has just restarted, the job is lost.

No message or stored form has changed.

**Tried, and not taken.** `commit/model/denial.pml` has the last three.

- Notes at two sites, with denials from all. Every step would cross the wide area again, and any relay's restart could lose a job.
- A second note at any site (`ANY_SITE`). A survivor that has not accepted does not read its own voters.
- Leaving the reader as it was (`NOT_OWN`). The honest note may be at the survivor's site.
- Counting a voter that has restarted (`ANY_WRITE`). It has forgotten the survivor's seal.

**Test.** `TestARelayThatDeniesItsNoteCannotSplitAnOutcome` and `TestARelayThatDeniesItsNoteCannotSplitAnElasticOutcome` try every set of sites that the note may reach. Both split a step without the fix.
Two older tests counted on one note, and were changed: `TestASurvivorThatHearsOfAMoveFromAnOutsiderMissesNoCommit` and `TestNoHostEntersAViewThatARelayHasForged`.
`TestASmallStepTakesThreeDelays` has the cost. [A second reader](../eased-tests.md#when-a-commit-came-to-need-two-notes) checked all three.

**Held back at first.** Its timing redrew the simulator's seeds, and two then showed older bugs: [a claim that was fenced](woken-founder-fences-a-claim.md), and [a leap of a clock](leap-before-the-first-bulletin.md).

**Second reading.**

- A revival reads the voters of every member, which include any two that counted. One note is still enough for a reader, since none is written before the commit is chosen.
- The majority that can talk need not be the one that accepted. Its other sites accept on hearing that one has, and their voters then count: `TestAMajorityEndsAStepThoughItIsNotTheOneThatAccepted`.
- A relay of 0.2.0 keeps no note, and its answer counts as one, as before. No reader takes it for a denial, so beside such relays a job may be lost, as in 0.2.0, but no step is split.
