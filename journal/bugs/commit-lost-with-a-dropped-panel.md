# A step committed at one site and aborted at another, after a move of the panel

**Showed.** Among the state machines, in virtual time; not on real processes. A commit's only note was at a voter that a move then dropped. Most first hosts restarted, and the survivor abandoned the step.

**Found by** reading the rules for notes, in order to model them.

**Cause.** Notes do not move with the panel. That was safe while news of a move came with its sender's commits. But a site that had been left out could read the view at a relay, with the new panel and the state that the view began with, and pass it on.

**Fix.** The mover puts its present state into the view when it drops a panel. Every member has told it of its commits by then. So whoever has a view knows of every commit that its panels have no note of.

**Cost.** None.

**Tried,** on paper. Having each site copy its note to the new panel first would stop the move for good, if those voters died amid it.

**Test.** `TestASurvivorThatHearsOfAMoveFromAnOutsiderMissesNoCommit`, and `notes.pml`, which fails with `STALE_STATE`.
