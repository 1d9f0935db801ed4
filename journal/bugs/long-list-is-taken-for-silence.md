# A list of files that took long to cross was taken for silence

**Showed.** Every try failed with "check that its agent is running".

**Found by** an independent check of copies.

**Cause.** The receiver reported only once it had the list, and the sender listened only once it had written it.

**Fix.** Both begin at once.

**Cost.** None.

**Test.** `TestAListThatTakesLongToCrossIsNotSilence`.
