# An elastic job never committed again once its notes had been sealed

**Showed.** Among the state machines, with the seals set by the test.

**Found by** an independent reading of the code.

**Cause.** A site that takes every member for gone seals their notes. If they were only paused, and nobody revives the job, their next commit waits for a note that no voter will take.

**Fix.** A first host whose note is refused asks for the next view, which holds the commit. An heir's fence finds that view, or prevents it. It costs one change of view.

**Test.** `TestAnElasticJobGoesOnThoughItsNotesWereSealedInVain`.
