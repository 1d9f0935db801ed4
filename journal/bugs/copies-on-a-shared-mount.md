# Two receivers on one network file system zeroed a shard

**Showed.** Two hosts each sent a shard of one folder to their own peer, and the peers shared an sshfs mount. The first copy exited with 0, and 1.5 of its 4 MB were zeros.

**Found by** an independent check of the operator's tools.

**Cause.** That file system's locks do not reach other machines. The second copy deleted the first's files, which [made them again](copy-with-deleted-partial.md).

**Fix.** No result depends on the lock now. Each claim works in folders with a random name of its own, and renames another's before it uses it. A copy that has been displaced fails.

**Tried.** The first form did that only for the staged files. A second machine could still undo [a merge](interrupted-copy-mixes-checkpoints.md) that was going on, and mix two checkpoints.

**Cost.** On such a file system the earlier of two copies to one name fails, and not the later.

**Test.** `TestAStaleCopyCannotWriteIntoItsSuccessor`, and `TestAMergeStopsOnceAnotherMachineBeginsToUndoIt`.
