# A host that a spare had replaced came back

**Showed.** `replaced_host_splits`, `replaced_host_returns`, `replaced_host_told_excluded`, and elastic seeds 458159, 639162, 685440, 66953, 16826, 601355 and 2010301. It committed another sum under a used number, evicted its spare for good, or was told *excluded* of a step that had committed.

**Found by** the independent checks before this round.

**Cause.** Nothing refused it. A place went to whoever spoke while its holder was quiet, and one member of two decided alone as soon as the other had restarted.

**Fix.** It gets `ErrReplaced`: from any record that has seated its site without it, from its spare, which calls it, or from a host that has given its place to that spare.
A restarted host passes on any later record that it hears. Before one half of the members decided alone, it at first asked its site's other hosts, and gave the idle ones 3 s.
An independent check broke that several times, and [the relays have taken its place](spare-beyond-a-split-lan.md).

**Cost.** As there.

**Test.** `TestAHostThatASpareReplacedIsToldSo`, `TestAReplacedHostNeverDecidesAlone`, `TestASpareThatWasAwayWaitsForTheHostThatItReplaced`, `TestTheSpareOfAHostThatKeptItsRelayIsHeardOf`; simulator, `TestSuccessionSeeds`.
