# A copy failed after it had deleted the old files

- **Found by:** an independent check of the operator's tools.
- **How it showed:** `mv run7 archive` amid the renames into `run7/latest`. The copy failed, `archive` held it, and the old checkpoint was gone. A lone file, and a failed sync, fared the same.
- **Cause:** The folders above were synced and checked only after the merge had been marked as done.
- **Fix:** Both come first. A lone file keeps the one that it replaces until then. A mark that cannot be synced is taken back, and no later error fails the copy. If a lone file cannot be put back, it is not discarded, and the error says where it is (`TestAnOldFileThatCannotBePutBackIsNotDiscarded`).
- **Test:** `TestDrawnMovesOfFoldersAndLinksLoseNothing` and `TestDrawnCopiesLoseNothingWhenFoldersMove`.
