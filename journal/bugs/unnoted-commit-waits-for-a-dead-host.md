# A commit that no relay could note waited for a dead host

**Found by** an independent reading of changed tests. `30f52f53` took this case out of one.

**Showed.** Every host of a fixed job votes. Then one that is not its site's first dies, and every relay restarts with its disk. All first hosts can talk, so by promise 2 they must end the step.
They are still in doubt after 400 s. On `d68614d3` they commit. This was seen in the protocol's own tests, and not tried on real processes.

**Cause.** A commit is told only once [a voter has noted it](most-first-hosts-restart.md), in the life that the panel lists. The panel does not move while a host is down, and only a host's restart brings a new view.

**Tried.** A new view for a host that is only silent. That lost a job whose hosts all lived, if the relays' disks were empty too (`TestACommitThatWaitsForItsNoteLosesNoJobWhoseHostsLive`).

**Fix.** A silent host brings a new view after all, and hosts seal for it only once a quorum has promised. Empty disks lose the job only if a host has restarted or they have sealed: until then the panel may yet move.

**Cost.** Such a commit is told only after the job's `Patience`, and the next step aborts.

**Test.** `TestACommitThatNoVoterCanNoteIsToldThoughAHostStaysDead`.
