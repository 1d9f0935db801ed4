# A pause of the first host that was reviving a job stopped healthy hosts

**Showed.** It paused for 40 s just after it had ended the old run. The other site's hosts were told that the job had been founded twice.

**Found by** an independent check of the core, on real processes.

**Cause.** An heir's word lapsed after 30 s of silence. Its fence was then taken for a second founding.

**Fix.** Once the old run has ended, nobody else can take over. So the heir is waited for, by name, until a relay has seen it or its new run end, or it is replaced or out of the cluster file (`watchHeir`). That only waits, and so cannot fork a job.

**Cost.** If the heir's machine dies unseen just then, the others wait where they got an error.

**Test.** `TestASiteWaitsForASilentHeirThatHasEndedTheRun`. `TestASiteStopsWaitingForAnHeirThatIsKnownToHaveGone` shows that the wait ends.
