# A relay's key can deny the only note of a commit

**Found by** reading what is left once [a relay speaks for itself alone](relay-hides-a-run.md).

**How it showed.** Of three sites, one finds a commit chosen, has its relay [note that](most-first-hosts-restart.md), and tells its caller. Two first hosts restart.
The relay tells the survivor that it has no note, and the survivor abandons the step. It was the same in fixed and elastic jobs, with one relay a site or two.

**Cause.** One note was enough to tell of a commit, so writer and reader could share only the liar.

**Tried,** in 493b0867, and taken out again. On several sites, a first host waits for notes at two voters of each panel. They may be at its own site, or at any site whose first host has accepted.
It asks its own at once. It asks the others at once if its site has one voter, and otherwise after 50 ms. A majority has accepted, so there are always two, and no site beyond that majority is needed.
A survivor reads the voters of every site but those that have sealed with nothing accepted. So it hears both voters, and one of them is honest.

A job on one site must go on with one live relay, which is [beyond any fix](../limits.md#beyond-any-fix).

**Why it is open.** That mended both tests. But it changes the timing of every run with a site of one relay, and two of the seeds that CI runs then failed, both of `TestSuccessionSeeds`.
Each stops a right process with `ErrReplaced`, in code that notes have no part in. Neither has been mended.

| Seed | It showed |
| --- | --- |
| 395 | A first host that was cut off and its spare were both founding. The old one was dismissed as a rival, and the spare by its founding. We infer that the old one had just fenced the spare's claim |
| 420 | A host's clock leapt 46 s just after it was started on another machine. When the old process was heard again, a peer dismissed the newer. It resembles [a known issue](both-processes-are-dismissed.md) |

Three older tests counted on one note, and had to be changed: `TestASurvivorThatHearsOfAMoveFromAnOutsiderMissesNoCommit`, `TestNoHostEntersAViewThatARelayHasForged` and `TestASmallStepTakesThreeDelays`.
The simulator's other tests passed. The fix is whole in the history: revert the commit "Take the second note out until two seeds pass".

**What it costs.**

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

**Test.** `TestARelayThatDeniesItsNoteCannotSplitAnOutcome` and `TestARelayThatDeniesItsNoteCannotSplitAnElasticOutcome` try every set of sites that the note may reach. Both are expected to fail.
