# Founders in Go and NumPy trained different models

**Showed.** Sites that began with different states summed their gradients for the whole run, with no error.

**Found by** an independent reading of the manual.

**Cause.** Braid saw a state only when a site was catching up.

**Fix.** The state is wanted after the first commit, so the manual's loop shares it, and after each later one until it has matched every other founder's of the same date.
A host that has shared fetches its peers' hashes before it votes. A difference aborts the step, and that tells every host. So once two founders have shared different states of one date, no step that both then seal commits.
A founder that has none of sixteen states which another has shared is refused too.

**The first fix** compared only the states after the first commit, and no step waited for it. More steps committed meanwhile. A caller that first asked later, or shared late, was passed over.
Only the hosts of the group that differed were told, and not all of those if one closed quickly. The error began by blaming restarts.

**The second** compared only before a vote. An independent check made a founder late under a grace, and it replayed the whole run on its own state. It now compares before a replay too, and fetches the members' state if its own differs.

**Turned down, or guessed wrongly.** Adding the hash to the second step's digest cannot tell a site that has shared nothing from one that differs. Making all but one founder fetch the state would leave the first steps too few sites.
Holding the vote until every peer has shared would stop a caller that writes its state while steps go on. Comparing before the first step would refuse sites that broadcast their start in it.

**Cost.** One more state to write, and two round trips in the second step. Equal states must have equal bytes. A node of protocol 2 is not compared, nor are [founders that all share nothing](../limits.md#beyond-any-fix).
A host that has fetched its state is taken to match, so a founder that is lost before it has been compared is never compared.

**Test.** `stage/membership_founders_test.go`, and `test_founders_with_different_states_are_refused`.
