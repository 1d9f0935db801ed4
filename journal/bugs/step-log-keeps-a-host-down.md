# A host could not start while its step log's disk was away

**Showed.** The folder of the log was taken away, and the agent restarted. It exited, and `doctor` passed it.

**Found by** an independent check of the operator's tools.

**Cause.** A failure to open the log failed the endpoint, though any later failure only drops lines.

**Fix.** The first is treated like the later ones, and `doctor` warns of it. The unit has a folder for the log. A path that is no plain file is still refused.
`TestALogThatCouldNotWorkIsRefusedAtOnce` demanded the refusal of a missing folder, which cannot be told from a missing disk.

**Cost.** A misspelt folder gives a warning and an alert, where it gave an error.

**Test.** `TestALogWhoseDiskIsAwayStartsAndCatchesUp` and `TestAStepLogThatCannotBeWrittenIsNamed`.
