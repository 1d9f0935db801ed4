# A job on one site would not move to a relay that had only just started

**Showed.** Fifteen of a site's sixteen relays died 0.6 s after the cluster started, among them all five voters. The job waited for ever.

**Found by** lasting seed 3100214.

**Cause.** Such a job may move to [a relay that has run throughout](../lone-disk.md). The survivor had, but all its answers until then said that it was catching up, and those were dropped before its life was noted.

**Fix.** A life counts from its first answer. The rule is the same, and a relay still becomes a voter only once it has caught up.

**Test.** `TestARelayIsUnbrokenFromItsFirstAnswerThoughItWasCatchingUp`, `TestAJobOnOneSiteMovesToARelayThatHadOnlyJustStarted`.
