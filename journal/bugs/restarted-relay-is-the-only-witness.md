# A job believed an old disk that was its only voter

**Found by** the project's own tests, which skipped that variant. It was listed as beyond any fix, on the ground that the job must go on.

**Showed.** A job on one site is replaced, and its only live relay comes back with a disk from before that. The old process committed.

**Cause.** A move wanted a second relay only if the panel had one. And a change of view asked nobody else at all, so a returning site also brought the old run back.

**Fix.** A job on one site that hears only restarted relays needs a second relay of that site, or most of three *vouchers* at other sites, of which founders fence half. That holds for a move and for a new view.
The keeper now decides it alone; the mover had a rule of its own. It used to take most relays of *every* other site, which one dead relay could deny.

**Cost.** After its only relay restarts, such a job waits for other sites. In a cluster of one relay it gets `ErrJobLost`: any copy of a disk is also what a crash at that moment would have left, so nothing tells the two apart.
So it does if the relays that could vouch are taken out of the cluster file.

**A wrong turn.** At first a site that was only catching up with a sole member also doubted its own relays, and gave the job up (elastic seeds 863 and 1345).

**Test.** The variants with old disks in `stage/onerun_forgetful_relays_test.go` and `stage/onerun_empty_disk_test.go`, `TestAReplacedSoleMemberTakesNoSiteInOnTheWordOfAnOldDisk`, `TestAJobIsToldAtOnceThatItIsLostIfTheClustersOnlyRelayRestarts`, `naming/model/disk.pml`.
