# A host missed the aborts of its first view

**Showed.** `first_aborts_missed`: a loop that skips an aborted batch summed batch 0 with batch 1.

**Found by** the independent checks before this round.

**Cause.** A new member began at the first undecided step.

**Fix.** It begins at the first step of its first view.

**Cost.** None.

**Test.** `TestAHostThatIsCutOffAsTheJobFormsSeesEveryAbort`.
