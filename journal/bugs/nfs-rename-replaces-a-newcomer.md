# On NFS a merge may replace a file that has only just taken one of its names

**Showed.** Only in a test. Another program writes one of the copy's names between the receiver's look and its rename, and that file is replaced. An undo has the same gap.

**Found by** reading the design.

**Cause.** NFS has no `RENAME_NOREPLACE`.

**Open.** A link and an unlink would close the gap for files. That was not tried: some FUSE file systems give each link its own inode number, so an undo would not know its own files.

**Test.** `TestAFileThatAppearsJustAfterTheLookIsNotReplaced`, which is expected to fail.
