# A revival waits for a first host whose site has the only copy of a part

**Showed.** Nothing committed until that first host was back, though enough other sites had all their hosts.

**Found by** an independent check, on real processes.

**Cause.** A host shares its state once it is excluded, and takes that word only from its own first host. [The job used to be lost](host-without-its-first-host-is-given-up.md) after 30 s of this.

**Fix.** While its own first host is silent, a host takes the word that the job is orphaned from another site's, for the same run and round (`hearOfOrphanage`). One that has not voted may always give up its seat.
One that has says so, and if its part is needed, the other site fences the run before it lets the host go. So no host is told *excluded* of a step that can still commit.

**Cost.** No new field. Two kinds of notice fill in flags that they had left empty.

**Test.** `TestAJobIsRevivedFromAHostWhoseFirstHostStaysAway` and `TestAJobIsRevivedFromAHostThatHasVotedWhoseFirstHostStaysAway`, in the simulator.
