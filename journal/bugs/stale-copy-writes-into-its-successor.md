# A paused copy wrote into the next one to its name

**Showed.** A sender was paused, its partial folder deleted, and another host copied to that name. The first woke and succeeded, with a mixture of both files.

**Found by** an independent check of copies.

**Cause.** Every copy to a name had the same staged path, and none looked at its lock again.

**Fix.** Each try has a folder with a random name, and one that resumes renames it. A copy commits, and removes the lock, only if that is still its own.

**Tried.** Holding the folder open was considered. That does not fence a copy whose lock alone was deleted, since its handle would follow the folder.

**Cost.** What an older release left in a partial folder is fetched again.

**Test.** `TestAStaleCopyCannotWriteIntoItsSuccessor`.
