# After a fault, a written log kept a folder's old files apart

- **Found by:** an independent check of merges.
- **How it showed:** If a merge was killed or failed, and a program wrote one of the copy's names, the old files ended in `NAME.braid-kept-*`, and the folder lacked them.
- **Cause:** The names were free. An undo could not tell a log from the first shard of a later checkpoint, which it must not mix with the old.
- **Fix:** [The names are links](../merging-through-links.md), so a program writes among the files that it sees, and recovery leaves it those.
- **Cost and limits:** A merge that version 0.2 left unfinished is undone as before.
- **Test:** `TestAnUndoPutsBackTheOldFilesThoughALogWasWritten` and `TestALineThatIsLoggedAfterAKillIsNeverLost`.
