# A relay's key can deny that relay's own vote

**Found by** reading what is left once [a relay speaks for itself alone](relay-hides-a-run.md).

**How it showed.** Three of five voters accept a successor. Another proposer hears the other two, and one of the three, which says that it has accepted nothing. Two successors are chosen.

**Cause.** Two bare majorities share one voter. The rules doubt one that has restarted, and a liar shows no restart.

**Tried: quorums that overlap in two.** In `quorumOf`, a panel of over three voters always doubted its heaviest, as if that had restarted. It is one line, and only one successor was then chosen.
But an elastic job on five sites of one relay never went on once two sites had died, which breaks promise 3. `TestAnElasticJobGoesOnWithABareMajorityOfItsRelays` was written for that, and failed.
So did two rows of `TestWhatMakesAQuorum`. The simulator did not show it in 60 seeds each of `TestElasticSeeds`, `TestCasualtySeeds` and `TestSuccessionSeeds`. It was taken out again.

**No fix is whole.** Take five sites, A to E, with one relay each.

1. A and B die for good, with their relays. C's hosts restart.
2. D and E are cut off. A, B and C choose a successor, and commit steps. Then A and B are cut off in their place, C's hosts restart, and C's relay answers from its disk as it was before.

The new processes at C, and all at D and E, get the same messages in both. In run 1 they are a majority of the sites, and must go on. So they do in run 2, which then has two histories.
Both were played, but for the steps, with the helpers of `commit/quorums_test.go`: D and E went on in each.

- A wait would not end in run 1, and a refusal would lose a job whose state is whole. If the operator ended the wait, by taking A's and B's relays out of the cluster file, it would be on no better knowledge.
- No signature helps. Whatever C's relay signed in run 2 is held at A and B, or by processes that have gone.
- No disk helps. The relay's is the liar's, and C's hosts may come back on other machines.

**Open.** If C's hosts do not restart, they could prevent it. Each first host would back just one successor, and none would be entered until most had backed it, or had been heard from in a new life.
That adds a round trip to each change of view, and a field to the messages of both kinds of job. It has not been built.

A liar could also [deny the only note of a commit](relay-denies-its-note.md), which is fixed.

**Test.** `TestAVoterThatDeniesItsVoteCannotHaveTwoSuccessorsChosen` and `TestAVoterThatDeniesItsVoteCannotGiveAnElasticJobTwoHistories`, which are expected to fail.
