# An elastic job whose state has gone hangs, with no `ErrJobLost`

- **Found by:** an independent check of the Go package, on real processes.
- **Showed as:** Two sites of two hosts, with `MinSites` 1. b is catching up, and is cut off for 2.5 s while a commits alone. Then a1 restarts, a0 pauses, the spare a2 takes its place, and the link returns.
  a0 wakes 0.7 s later, and gets `ErrReplaced`. In one to five of 20 jobs the other four stay in `CatchUp`, for 110 s at least. If a0 wakes after 10 s, every job goes on or is lost.
- **Cause,** not confirmed: The woken a0 had aborted its step or given up its seat just before it was told. `delegate.hopeless` needs its seat to be gone, and `post.outlived` says so only if a2 claims to succeed that seat.
  That is probably [the spare that never succeeds its host](spare-stops-after-its-host-wakes.md). `tendOrphan` is the other suspect. It is not [the missed wake-up](catch-up-misses-its-wake-up.md): five of 20 jobs hung with that fixed.
- **Open:** No fix has been tried.
- **Test:** None. A sweep of the wake and the cut on the root package's stage did not show it.
- **Leads:** In that sweep, where b had been told of the loss, the spare stayed in `Join`, waiting for hosts that had not closed the lost job. In one draw, with the cut as b restarted and a wake at once, it waited for b's relay, which ran. Neither was traced.
