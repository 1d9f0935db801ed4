# Founders began at step 0 beside a site that had the state

**Showed.** A site that had been added was left out. Before another commit the founders restarted with their old list, and founded a new job with no error.

**Found by** an independent check, on real processes.

**Cause.** They called only the hosts that had seats.

**Fix.** They call those that may keep a reserve too, and join the job if one answers. A launch takes 3 s longer if such a host is dead. One that is silent for longer is still passed over.

**Test.** `TestFoundersJoinAnAddedSiteThatHasTheStateInReserve`.
