# A relay's key can deny that relay's own vote

**Found by** reading what is left once [a relay speaks for itself alone](relay-hides-a-run.md).

**How it showed.** Three of five voters accept a successor. Another proposer hears the other two, and one of the three, which says that it has accepted nothing. Two successors are chosen.

**Cause.** Two bare majorities share one voter. The rules doubt one that has restarted, and a liar shows no restart.

**Open.** For a panel of three this is [beyond any fix](../limits.md#beyond-any-fix). A larger one could always doubt its heaviest voter. That has not been built.
An elastic job on five sites of one relay would then wait for good once two sites had died, and one on three sites of three relays once a site and a relay had. Promise 3 has both go on, and those are ordinary faults, while this takes a stolen key.

A liar can also deny the only note of a commit, once most first hosts have restarted. A job on several sites could wait for notes at two, at a wide-area round trip for each step. That has no test.

**Tried,** in `commit/model/saved.pml`, with one voter at each of three sites. One liar splits a step (`LIAR`). Notes at two sites bear it (`WIDE LIAR`), but only if the survivor has a denial from all three (`WIDE SPARE LIAR` fails). That has not been built.

**Test.** `TestAVoterThatDeniesItsVoteCannotHaveTwoSuccessorsChosen`, which is expected to fail.
