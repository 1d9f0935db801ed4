# A spare stops with "founded twice" if the host that it replaces has woken

- **Found by:** an independent check of the core, on real processes.
- **Showed as:** Two sites of two hosts, with `MinSites` 1. b is left out. a1 votes, a0 pauses, and the spare a2 starts. a0 wakes 4.5 s later, gets `ErrReplaced`, and keeps the job open.
  In 5 or 6 of 12 jobs, a2 and a1 then get `ErrJobLost` ("founded twice"), though every part has a live copy. All go on if a0 stays asleep, or exits.
- **Cause:** The sites disagree on whether a0 has gone. b0 knows at once, from a0's own notice (`noteEnded`). a2 knows only from 3 s of silence (`callRivals`), and a dismissed process goes on answering.
  b0 fences the run, so that a1 can be excluded (`endDoubts`). a2 does not find the job orphaned, and so takes that fence for another founding's.
- **Open:** A spare could succeed to the seat as soon as its rival says that it has been replaced.
- **Test:** `TestASpareRevivesTheJobThoughTheHostThatItReplacesWakes`, which is expected to fail.
  So is `TestASpareGoesOnThoughTheHostThatItReplacesHasWoken`, where all four hosts wait with no error if a0 wakes 1 to 2 s after the spare's start. That this has the same cause is not confirmed.
