# A relay's key can hide a run, a fence or a promise

**Found by** reading what is left once [wills and views are signed](relay-forges-a-will.md).

**How it showed.** Founders are told that a name has no run. They found another, and the old one commits beside it.

**Cause.** Relays do not sign their answers, nor hosts their questions, and each passes through one relay. So that one can speak for a whole quorum. It can deny a run, a fence or an acceptance, or say that a run or a process has ended.
Founders have no secret of the run that they end, so they also believe any view of it. With acceptances hidden, two hosts that cannot hear each other may each have a successor chosen, and those may settle a step differently.

**Open.** A signature shows that something was said, and never that nothing was. Signed answers, signed questions, and no trust in pulls would confine the liar to its own vote. That is a new protocol, which relays of the last release could not serve.
Even then [one lying vote is enough](../limits.md#beyond-any-fix) for a job on one site, or a panel of three.

**Considered.** A run's id could be the hash of a public key, so that founders could check its views. That was not built, since a relay that would forge one can more easily deny the run.

**Test.** `TestARelayThatAnswersForTheOthersCannotHideARunFromFounders`, which is expected to fail.
