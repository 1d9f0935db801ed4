# A host that a spare had replaced came back

**Showed.** `replaced_host_splits`, `replaced_host_returns`, `replaced_host_told_excluded`, and elastic seeds 458159, 639162, 685440, 66953, 16826, 601355 and 2010301. It committed another sum under a used number, evicted its spare for good, or was told *excluded* of a step that had committed.

**Cause.** Nothing refused it. A place went to whoever spoke while its holder was quiet, and one member of two decided alone as soon as the other had restarted.

**Fix.** It gets `ErrReplaced`: from any record that has seated its site without it, from its spare, which calls it, or from a host that has given its place to that spare.
Before one half of the members decides alone, it asks its site's other hosts. Idle ones get 3 s, unless it has been paused or without most of its relays for 10 s since a majority last heard it: then it waits for them, and says for which.
A restarted host passes on any later record that it hears. `model/fence.pml` checks the rule.
At first one second counted as away. An independent check showed that a relay's restart then stopped the job. It also found two holes, both mended: a spare excused the host that it had replaced, and a host that never had half of its relays forgot so.

**Cost.** One of two goes on 3 s later if its site has idle hosts, and a spare's word counts after 13 s with most of its site's relays. If it was away while the other restarted, it waits until an agent runs on each idle host of its site, or they leave the cluster file. [One case is left](spare-beyond-a-split-lan.md).

**Test.** `TestAHostThatASpareReplacedIsToldSo`, `TestAReplacedHostNeverDecidesAlone`, `TestASpareThatWasAwayWaitsForTheHostThatItReplaced`, `TestAHostWithUnderHalfOfItsRelaysDoesNotDecideAlone`, `TestOnlyASpareWithMostOfItsRelaysIsASuccessor`, `TestTheSpareOfAHostThatKeptItsRelayIsHeardOf`; `TestFenceModelNeedsItsRuleAndItsAssumption`; simulator, `TestSuccessionSeeds`.
