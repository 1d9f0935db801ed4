# A peer that was paused as it met a process dismissed that one's successor

**Showed.** Launch seed 6000526. Two processes are paused between two hellos, and one is replaced. When they wake, the other tells the *new* process that it has been replaced.

**Found by** the simulator.

**Cause.** It took the old one's age from a hello that had waited out the pause, so that one seemed the younger.

**Fix.** Later hellos may raise that age by as long as the peer itself had been paused. To let any early hello raise it took leaps of a clock for pauses.

**Test.** Simulator: `TestProcessesThatWerePausedAsTheyMetDismissNoSuccessor`.
