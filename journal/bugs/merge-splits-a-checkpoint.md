# A merge split a checkpoint that another program saved by a rename

**Showed.** A trainer wrote `saving/1.pt` and renamed `saving` to `step-9` during a copy of other files. `step-9` lacked the shard, and `saving` was back with it.

**Found by** an independent check of copies.

**Cause.** The write reached the folder, and the rename its stand-in.

**Fix.** The folder no longer [moves aside](../verified-copies.md#a-design-that-failed-moving-the-folder-aside), and there is no stand-in.

**Test.** `TestAMergeDoesNotSplitACheckpointThatIsSavedByARename` and `TestAMergeDoesNoWorkForNamesThatTheCopyLacks`.
