# An elastic job whose state had gone hung, with no `ErrJobLost`

- **Found by:** an independent check of the Go package, on real processes.
- **Showed as:** Two sites of two hosts, with `MinSites` 1. b is catching up, and is cut off for 2.5 s while a commits alone. Then a1 restarts, a0 pauses, the spare a2 takes its place, and the link returns.
  a0 wakes 0.7 s later, and gets `ErrReplaced`. In one to five of 20 jobs the other four stay in `CatchUp`, for 110 s at least. If a0 wakes after 10 s, every job goes on or is lost.
- **Cause:** A dismissed process goes on repeating its last news, and `post.speaker` gave the first of a site's delegates that was heard. So b0 took a0's word that a1 still had its part, and never a2's that it had not. It waited to be mended from a1.
- **Fix:** A process that says it has been replaced speaks for its site only while no other is heard there. Other sites so see what they would once it had exited. No rule of voting or fencing changes.
- **Test:** `TestALossIsSaidThoughAHostThatWasReplacedHasWoken`. Of 288 runs on the stage (`internal/lab/stage`), which vary the restarts, the cut and the wake, 46 had hosts that hung, and now none has. Each run that went on still does. On real processes, an independent check saw 12 of 12 jobs hang before the fix, and none of 57 after.
- **Wrong guesses:** That it was [the spare that never succeeds its host](spare-stops-after-its-host-wakes.md), or [the missed wake-up](catch-up-misses-its-wake-up.md). It showed with both fixed. A first sweep missed it: on the stage, b must still have its seat when it is cut off.
- **Leads:** Where b has been told of the loss before the spare has joined, the spare stays in `Join`, waiting for hosts that have not closed the lost job. In one draw, with the cut as b restarted and a wake at once, it waited for b's relay, which ran. That was not traced.
  A woken host may also commit as the only member before it meets its spare, which takes some 0.4 s. Its part's only copy then goes with it, and the job is lost, as if it had died just then.
