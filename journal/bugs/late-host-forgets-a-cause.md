# A host that was left out is told that an abort's cause is forgotten, while its sibling is told the cause

**Open.**

**Showed.** `go test ./internal/lab/sim -run TestGraceSeeds -seed 810011`, on acb52a90. Site 3 is left out of step 0, which then aborts. Eight seconds later host 3/1 is told the true cause,
and host 3/0 "the step aborted after this site had been left out of it". Both are told that it aborted, so no result is wrong.

**Found by** 240 new seeds, in [the check of adders](../check-of-adders.md). The seed has no adders, and fails without that check's fix of the hang too.

**Cause.** Not traced. `elastic.Member.Reason` gave no cause, though members that knew it could be reached.

**Test.** None yet: a seed stands for another run after almost any change.
