# With no hard links, a merge may replace a file that has only just taken one of its names

**Showed.** Only in a test. Another program writes one of the copy's names between the receiver's look and its rename, and that file is replaced. An undo has the same gap.

**Found by** reading the design.

**Cause.** NFS has no `RENAME_NOREPLACE`.

**Fix.** There the receiver links the file, which never replaces, and then unlinks its first name. A later try finishes one that was killed in between.
Some FUSE file systems give each link its own inode number. An undo then takes the copy's files for another's, and keeps the old ones apart.

**Still open** where the link is refused too: on a file system that has neither call, or when an undo on NFS puts back another user's file under `protected_hardlinks`.
No other call gives a name to a whole file without replacing. Making it with `O_EXCL` and copying would show readers a part.

**Considered, and not built.** An empty file made with `O_EXCL`, and then renamed over, only moves the gap: another program's rename replaces it unseen. A folder in its place must be removed first, which opens the gap again.
Always finishing such a merge would make the newcomer an ordinary replaced file, but a disk that goes on failing still needs the undo.

**Tried, and taken out.** A merge first probed its work folder for either call, and was refused before anything moved if both failed. A plain copy onto a checkpoint, with no other writer, then failed on every such mount, where it had worked.
The probe would not cover another user's file on NFS either. The old bug needs another program to write a name that the copy was told to replace, between two calls, and the copy to fail or to be undoing. So the refusal was the worse bug.

**Test.** `TestOnNFSAFileThatAppearsAtTheLastMomentIsGivenBack`. Its twin `TestWithNoHardLinks...` is expected to fail. Real NFS was not tried.
