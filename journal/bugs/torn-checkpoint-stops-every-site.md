# A DiLoCo checkpoint that was torn between rounds stopped every site

**Found by** an independent check of the clients.

**Showed.** One rank had a checkpoint of a later round than all others, as after a kill during a save. Every site refused to resume, though two had whole checkpoints.

**Cause.** The start preferred the greatest round, and only then looked whether all of that site's ranks had it. The drawn runs always gave some site the newest checkpoint whole.

**Fix.** A site whose ranks differ in their rounds logs that, and any whole checkpoint is preferred to its own. If there is none, all sites still stop, and do not train from nothing.

**Cost.** The run goes back to the newest whole checkpoint, however old. `Elastic` still refuses, since its script's epochs follow from the iteration that it loaded.

**Test.** `test_ranks_with_checkpoints_of_different_iterations_begin_the_round_again`.
