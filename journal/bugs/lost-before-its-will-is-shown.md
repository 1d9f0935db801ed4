# A host in doubt was told that the job was lost before its will was shown

**Showed.** A host votes and is cut off. The others commit, end, and start again. The relays keep [the outcome](elastic-doubt-outlasts-the-endpoints.md), among more than eight. When the host came back it got `ErrJobLost`, and never learnt of the commit.

**Found by** the author of those wills, on reading.

**Cause.** Relays show eight at a time, for two seconds each. News of the restarts came sooner.

**Fix.** A job is not given up for its restarts while the relays still show wills that are new since it seemed lost.
At first each `Join` began that anew, and an independent tester showed that one which was retried with a short deadline never heard of the loss. An endpoint now goes on where it was.

**Cost.** Where relays keep any will, that loss is said 5 s later, and 2 s more for each eight: 70 s for a full list, and more if `Join` is not running all that time. An elastic job that outlives most of its first hosts goes on as much later.

**Test.** `TestAJobIsNotCalledLostWhileRelaysShowWillsInTurn` and `TestALossIsSaidThoughRestartedHostsKeepJoiningAnewWhileWillsAreRead` in `internal/host/endpoint`.
