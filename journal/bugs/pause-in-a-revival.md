# A pause of the first host that was reviving a job stopped healthy hosts

**Showed.** It paused for 40 s just after it had ended the old run. The other site's hosts were told that the job had been founded twice.

**Found by** an independent check of the core, on real processes.

**Cause.** An heir's word lapsed after 30 s of silence. Its fence was then taken for a second founding.

**Test.** `TestASiteWaitsForASilentHeirThatHasEndedTheRun`, expected to fail.
