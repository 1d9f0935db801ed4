# A sole member loses its job if every relay loses its disk

- **Found by:** seed 100965 of `TestElasticSeeds` at 56eaa723, in [the check of custody](../check-of-custody.md). bfd7c2bb fails the test too.
- **Shows as:** Two sites of one relay each, and one member. Both relays restart with empty disks, and the other site returns. The member is told that the job is lost, though none of its hosts was down. Promise 2 allows that only in a cluster of one site.
- **Likely cause,** not traced: no relay is left that could say whether the run has been replaced (`Keeper.Lost`), as in a cluster of one site.
- **Open.** Two bad disks are beyond what agreement assumes, so stopping may be the only safe answer. The promise and the simulator's `disksExplainLoss` would then have to say so.
- **Test:** `TestASoleMemberOutlivesTheDisksOfEveryRelay` is expected to fail.
