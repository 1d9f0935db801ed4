# A relay that had moved got no offer while its old process hung

**Showed.** A site's only relay froze, and was started at a new address. A site that only dials out did not reach it until the old process was killed.

**Found by** an independent check of the core.

**Cause.** That site kept one offer for each far relay, and the frozen process's kernel answered its keep-alives.

**Fix.** It keeps one for each address that the cluster file has given, for as long as that answers. It ends an offer whose name has left its address.

**Cost.** An idle connection to the old process. A look-up every 10 s for each offer to a name.

**Test.** `TestARelayThatOnlyDialsOutFollowsOneWhoseOldProcessHangs`, `TestARelayThatOnlyDialsOutFollowsANameWhoseOldProcessHangs`.
