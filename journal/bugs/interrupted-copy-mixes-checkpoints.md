# An interrupted copy onto a folder left two checkpoints mixed

**Showed.** A folder that existed got its files one by one. A kill or an error between two left some old and some new.

**Found by** reading the documents against the promises.

**Cause.** Several renames, under the folder's own name, with nothing to undo them.

**Fix.** Every file that is replaced moves out before any new one moves in, under a synced record by which a failure, the next copy or the agent's next start undoes the work.

**Tried.** Swapping a new folder in for good would strand programs that are in the old one, and bind mounts of it.
Today's design was first turned down, since it [leaves some shards of one checkpoint](folder-lacks-files-until-recovery.md), which a loader may accept.
Moving the folder aside, with hard links in its place, was built instead, and [lost other programs' data](../verified-copies.md#a-design-that-failed-moving-the-folder-aside).
It had been mended three times: it failed the next try if a kill had left half a stand-in; it left the folder under another name if a program had merely made it again to write a log;
and with no swaps, a file that another program replaced meanwhile lost its name to the older one.

**Cost.** Two renames for each file that is replaced, and two syncs of its folder.

**Test.** `TestAMergeThatIsKilledAnywhereLeavesOneCheckpoint`, `TestAMergeKeepsTheFolderAndWhatOthersWriteInIt`, `TestAFolderThatIsMadeAnewAfterAKillIsLeftAlone` and `TestDrawnLandingsLeaveTheOldTreeOrTheNew`, each with `RENAME_NOREPLACE` and without.
