# A spare stops with "founded twice" if the host that it replaces has woken

- **Found by:** an independent check of the core, on real processes.
- **Showed as:** Two sites of two hosts, with `MinSites` 1. b is left out. a1 votes, a0 pauses, and the spare a2 starts. a0 wakes 4.5 s later, gets `ErrReplaced`, and keeps the job open.
  In 5 or 6 of 12 jobs, a2 and a1 then get `ErrJobLost` ("founded twice"), though every part has a live copy. All go on if a0 stays asleep, or exits.
- **Cause:** The sites disagree on whether a0 has gone. b0 knows at once, from a0's own notice (`noteEnded`). a2 knows only from 3 s of silence (`callRivals`), and a dismissed process goes on answering.
  b0 fences the run, so that a1 can be excluded (`endDoubts`). a2 does not find the job orphaned, and so takes that fence for another founding's.
- **Fix:** A spare succeeds to the seat when its rival says that it has been replaced, as it does after silence. That only says sooner what would be said 3 s after the old process ended. No rule of voting or fencing changes.
- **Test:** `TestASpareRevivesTheJobThoughTheHostThatItReplacesWakes`. With the fix, all 12 jobs on real processes go on.
  `TestASpareGoesOnThoughTheHostThatItReplacesHasWoken` has a0 wake sooner, which left all four hosts waiting with no error.
