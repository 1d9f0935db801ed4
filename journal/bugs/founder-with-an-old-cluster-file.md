# A founder with an old cluster file began a second run

**Found by** an independent check of the agreement, on real processes.

**Showed.** An elastic job's founder restarted with a file from before the other members' sites were added. It founded the job anew. Both runs committed, and then the healthy one got `ErrReplaced`.

**Cause.** Three places each took a host or a relay that the file lacked for one that had been removed.

**Fix.** A view has the revision of a file that lists its seats and voters, and a node counts as removed only under a file that is as new (`naming/revision.go`).
And each relay's answer has its own file's revision, with a hash of its relays. A host whose list is outdated founds nothing and counts no voucher. It says which revision it needs.

**Cost.** Protocol 3 has two more fields. While a change of relays is being published, a launch waits until its first hosts have it.

**The first fix** waited only once a run had been found, and then for any newer revision. An independent check forked it twice on real processes: an old file's registrars had never heard of the run,
and an old file's only voucher had missed the fence. It also stopped a relaunch with a new cap that had reached one relay.

**Not enough.** Asking only whether the site's relays report a newer file. They may share the founder's.

**Left.** A site that is put back whole, with every file and disk, sees just what it would had the others never been added.

**Test.** `TestAFounderWithAnOldClusterFileWaitsForTheNewOne`, `TestAFounderWhoseClusterFileLacksRelaysWaitsThoughItFindsNoRun`, `TestAReplacedProcessIsNotVouchedForByTheRelaysOfAnOldClusterFile`, `TestANewClusterFileWithTheSameRelaysStopsNoRelaunch`, `TestDrawnLaunchesLeaveOneRun`.
