# A host with no successor was told that it had been replaced

**Showed.** An elastic job was founded again while one site's first host was down. Another host there got `ErrReplaced`, which says to stop for good.

**Found by** the simulator, in seeds 301743 and 302746 of `TestSuccessionSeeds` on 352f6118.

**Cause.** A host that has lost its first host is told to join the new run. But it counted as having lost that only once it had heard the next.

**Fix.** A first host that is silent counts too. It costs a host that really has been replaced up to 3 s, unless a peer dismisses it first.

**Test.** `TestAHostWhoseDelegateIsSilentMayJoinTheRunThatFencedIts`.
