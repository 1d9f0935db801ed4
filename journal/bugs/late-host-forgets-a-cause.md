# A host that was left out was told that an abort's cause is forgotten, while its sibling was told the cause

**Showed.** `go test ./internal/lab/sim -run TestGraceSeeds -seed 810011`, on acb52a90. Site 3 is left out of step 0, which then aborts. Eight seconds later host 3/1 is told the true cause,
and host 3/0 "the step aborted after this site had been left out of it". Both are told that it aborted, so no result is wrong.

**Found by** 240 new seeds, in [the check of adders](../check-of-adders.md). The seed has no adders, and fails without that check's fix of the hang too.

**Cause.** A late host asks the members why a step aborted, and gave up after 2 s. Its site's only link had a queue of nearly that: one host's answer took 1.4 s, and the other's over 2.
The 2 s are there so that a member's question never outlasts its caller's deadline and causes a doubt. A late site's steps are never in doubt.

**Fix.** A late host asks for 10 s. If no host knows the reason, it now waits that long, once for each time that it is left out.

**Test.** `TestALateSiteIsToldWhyAStepAbortedThoughItsQuestionIsHeldUp`.
