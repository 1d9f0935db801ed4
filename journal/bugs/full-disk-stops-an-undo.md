# A full disk stopped a merge's undo

- **Found by:** an independent check of merges.
- **How it showed:** The folder kept some new files and no old ones, through a restart.
- **Cause:** The undo gave each new file a name in its own folder, which had to grow, and deleted none until the end.
- **Fix:** Each is deleted as soon as it is out and known to be the copy's own.
- **Cost and limits:** The undo still needs room for one name.
- **Test:** `TestAnUndoNeedsRoomForOnlyOneName`.
