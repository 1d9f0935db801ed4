# A first host that woke from a pause found another site late

**Showed.** A site was left out before its grace had passed.

**Found by** seed 520046 of `TestGraceSeeds`, in a build that sent briefs among any number of sites.

**Cause.** A delegate discounted its own pause from others' silence, but not from their lateness. On waking it judged by news from before the pause.

**Fix.** It times the grace anew.

**Test.** `TestADelegatesOwnPauseUsesUpNoGrace` in `host/commit`.
