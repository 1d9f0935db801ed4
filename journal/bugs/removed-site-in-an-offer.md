# Removing a site kept an agent from starting again

**Showed.** A host offered a folder to a site that was then taken out of the cluster file. `init` said nothing, and the agent refused its node file at its next start.

**Found by** an independent check of the operator's tools.

**Cause.** `init` held only forward rules to the new cluster file.

**Fix.** It makes the same checks of a node file as a starting host does.

**Cost.** None.

**Test.** `TestASiteThatAnOfferNamesIsNotRemoved`.
