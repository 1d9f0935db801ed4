# A founder with an old cluster file began a second run

**Found by** an independent check of the agreement, on real processes.

**Showed.** An elastic job's founder restarted with a file from before the other members' sites were added. It founded the job anew. Both runs committed, and then the healthy one got `ErrReplaced`.

**Cause.** Three places each took a host or a relay that the file lacked for one that had been removed.

**Fix.** A view has the revision of a file that lists its seats and voters. A node counts as removed only under a file that is as new as that, and as any that another node reports (`naming/revision.go`).
A founder with an older one waits once it has found a run, and says which revision it needs.

**Cost.** Protocol 3 has one more field. While a new file is being published, a relaunch after a crash waits until the first hosts have it.

**Not enough.** Asking only whether the site's relays report a newer file. They may share the founder's.

**Left.** A site that is put back whole, with every file and disk, sees just what it would had the others never been added.

**Test.** `TestAFounderWithAnOldClusterFileWaitsForTheNewOne`, `TestDrawnLaunchesLeaveOneRun`.
