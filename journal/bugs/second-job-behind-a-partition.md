# Founders that restart behind a partition found a second job

**Showed.** By reading, once [the case with working links](founder-restart-forks.md) was mended. The second job commits from nothing until the two meet, and then gets `ErrJobLost`. The older is not harmed.

**Cause.** To founders with no disk, a later site that is cut off or paused looks just like one that has never been started. They may not wait for that: a job must be able to begin on some of a cluster's sites.

**Open.** No protocol can tell the two apart. Waiting for every host of the cluster would stop every job that begins beside an idle host. Listing every site in `Hosts` avoids it, since founding needs all of those.

**Test.** `TestFoundersThatRestartBehindAPartitionCommitNothing`.
