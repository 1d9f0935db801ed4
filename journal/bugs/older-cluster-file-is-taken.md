# Running nodes took an older cluster file

**Showed.** `restored_export_rolls_back`: the directory is restored from a backup that lacks a site, and is exported to renew certificates. The nodes drop that site, and its job stops with no word of the file.

**Found by** an independent tester of the operator's tools.

**Cause.** Revisions were compared between nodes, and not with the one in force.

**Fix.** A running node ignores a lower revision, and `braid status` says so. One that starts has only its file, and is named for having an old one, as before.

At first it still took a restored file that had been edited up to the revision in force, as an independent tester saw. That is now ignored too.
One that is edited further is taken: nothing tells it from a change that is meant, short of a new field, which the release before would refuse.

**Cost.** To undo a change, run `braid init` on the old text; putting the old copy back no longer does, nor does editing a node's copy by hand.

**Test.** `TestARunningNodeTakesNoOlderClusterFile` in `internal/sys/config`; `TestARunningNodeTakesNoOtherClusterFileOfItsOwnRevision` beside it.
