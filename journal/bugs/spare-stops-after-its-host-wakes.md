# A spare stops, or waits without end, if the host that it replaces has woken

- **Found by:** an independent check of the core, on real processes.
- **Showed as:** Two sites of two hosts, with `MinSites` 1. b is left out, a1 votes, a0 pauses, and the spare a2 starts. a0 wakes and gets `ErrReplaced`.
  In about half of 12 jobs, those whose spare joined last, a2 and a1 get `ErrJobLost` ("founded twice"), and b commits nothing, though every part has a live copy. If a0 exits on its error, all go on.
- **Cause,** by reading: b0 knows at once that a0 has gone, from its notice (`noteEnded`). a2 knows only by `claim.succeeds`, which needs 3 s of silence from a0 (`callRivals`), and a dismissed process goes on answering.
  b0 fences the run (`endDoubts`), `outlastsFence` is false at a2, and `heedFence` stops the site.
- **Open:** No fix has been tried. A spare could succeed the seat as soon as its rival says that it has been replaced, which may change the simulator's seeds.
- **Test:** `TestASpareGoesOnThoughTheHostThatItReplacesHasWoken`, which is expected to fail. There all four hosts wait, with no error, if a0 wakes 1 to 2 s after the spare's start, and go on if it wakes after 2.5 s or more.
  That the wait and the error have one cause has not been confirmed.
