# With no exchange, a merge may replace a file that has only just taken one of its names

**Showed.** Only in a test. Another program renames its file over one of the copy's names between two calls of the receiver's, and that file is replaced. A copy that succeeds was to replace it anyway. One that fails cannot give it back.

**Found by** reading the design.

**Cause.** NFS has no `RENAME_EXCHANGE`. There the receiver links the old file, and then renames over it. An undo does the same to put back a file that it may not link.

**Open.** No other call replaces a name and keeps what had it. Moving the old file out first closes the gap, but [leaves the name free](folder-lacks-files-until-recovery.md). A name that is free is safe: a link never replaces.

**Tried, and taken out.** Refusing such file systems. A plain copy onto a checkpoint, with no other writer, then failed on every such mount.
The bug needs another program to write a name that the copy was told to replace, between two calls, and the copy to fail. So the refusal was the worse bug.

**Test.** `TestAFileThatAppearsAtTheLastMomentIsGivenBack`. Its twin `TestWithNoExchange...` is expected to fail. Real NFS was not tried.
