# An interrupted copy onto a folder left two checkpoints mixed

**Showed.** A folder that existed got its files one by one. A kill or an error between two left some old and some new.

**Found by** reading the documents against the promises.

**Cause.** Several renames, under the folder's own name, with nothing to undo them.

**Fix.** The folder is moved aside, filled and put back, under a synced record by which a failure, the next copy or the agent's next start undoes the work. Where the file system can swap folders, a tree of hard links to the old files has the name meanwhile. Elsewhere nothing has. What other programs put under the name in that time is moved into the folder.

**Tried.** Two designs were turned down. Swapping a new folder in for good would strand programs that are in the old one, and bind mounts of it. Taking all old files out before putting new ones in leaves some shards of one checkpoint, which a loader may accept.
The first form failed the next try if a kill had left half a stand-in. The drawn test found that.
It also left the folder under another name if, after a kill, a program had merely made it again to write a log. It now does so only if the new folder has one of the copy's names.
And with no swaps, a file that another program replaced meanwhile lost its name to the older one. Now the older is the one that is kept beside it.

**Cost.** A hard link for each file that the folder holds. On NFS the folder is missing during the renames, and after a kill until it is put back. A folder that cannot be renamed, such as one in an overlay's lower layer, is refused unless one rename is enough.

**Test.** `TestAMergeThatIsKilledAnywhereLeavesOneCheckpoint`, `TestAMergeKeepsTheFolderAndWhatOthersWriteInIt`, `TestAFolderThatIsMadeAnewAfterAKillIsLeftAlone` and `TestDrawnLandingsLeaveTheOldTreeOrTheNew`, each with swaps and without.
