# After a fault, a written log keeps a folder's old files apart

- **Found by:** an independent check of merges.
- **How it showed:** If a merge is killed or fails, and a program writes one of the copy's names, the old files end in `NAME.braid-kept-*`. The error or the agent's log names that.
- **Cause:** An undo does not tell a log from the first shard of a later checkpoint, which it must not mix with the old.
- **Fix:** None yet. Putting the others back regardless would mix two checkpoints. Two runs leave the same disk: in one a program appends to `log`,
  and in the other it runs `rm run/*` and saves a checkpoint whose one file has that name. Leaving links to the old files in their places would tell those apart, but would show readers old and new files together.
- **Cost and limits:** No bytes are lost, but a user must move the files back.
- **Test:** `TestAnUndoPutsBackTheOldFilesThoughALogWasWritten`, which is expected to fail.
