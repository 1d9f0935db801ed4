# A copy succeeded though its partial files had been deleted

**Showed.** `rm -rf .braid-partial-*` ran while a folder was coming. `braid cp` exited with 0, and about 420 of 1,500 files were empty.

**Found by** an independent check of copies.

**Cause.** Every write, and the commit, made a missing file again. The digest was of bytes in memory.

**Fix.** Each file is made once, before any piece. The copy is [read back](copy-forgets-a-write-error.md). Its entries are checked again after the rename, which is undone if one has gone: `rm` goes on in a folder that has been renamed.

**Tried.** The first form trusted the staged files from their reading back until the rename, a round trip later. Five of 2,000 drawn copies overwrote one just then, and succeeded. They are now read again if any ctime has moved.

**Cost.** See [the figures](../verified-copies.md).

**Test.** `TestACopyFailsAndReplacesNothingIfEitherEndIsDisturbed`, `TestAFileThatIsDeletedAsAFolderGetsItsNameFailsTheCopy`, and `TestDrawnCopiesAreExactOrChangeNothing`.
