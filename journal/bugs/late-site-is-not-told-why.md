# A late site was told that an abort's cause was forgotten

**Showed.** For every abort that it had missed but the first.

**Found by** [the check of the speed work](../check-of-speed-work.md), as find 3.

**Cause.** It kept only the reason of the step that it was late for.

**Fix.** It keeps all that it hears while it is late, and asks the members for any that it has missed.

**Test.** `TestALateSiteIsToldWhyEachStepThatItMissedAborted`.
