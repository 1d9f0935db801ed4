# A revival waits for a first host whose site has the only copy of a part

**Showed.** Nothing committed until that first host was back, though enough other sites had all their hosts.

**Found by** an independent check, on real processes.

**Cause.** A host shares its state once it is excluded, and takes that word only from its own first host. [The job used to be lost](host-without-its-first-host-is-given-up.md) after 30 s of this.

**Open.** It could take the word from another site's first host, which would have to fence the run first if the host has voted. That was not tried.

**Test.** `TestAJobIsRevivedFromAHostWhoseFirstHostStaysAway` is expected to fail.
