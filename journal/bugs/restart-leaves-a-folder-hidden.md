# After a kill and a restart a folder was still gone, with no warning

**Showed.** The agent could write `models/team` but not `models`. Its restart left the files of `team/run7` in `.braid-merging-*`.

**Found by** an independent check of copies.

**Cause.** The failure to write the pointer for recovery, at the top of the offered folder, was ignored.

**Fix.** The pointer goes in the first folder on the way that can be written, and recovery looks below those that cannot. To bound that search it goes two levels down. The cost is that a merge whose pointer would lie deeper is refused, before anything changes.

**Test.** `TestRecoveryFindsAMergeBelowAFolderThatItMayNotWrite`.
