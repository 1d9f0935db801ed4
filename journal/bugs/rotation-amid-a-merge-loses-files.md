# A rotation during a merge deleted part of the rotated checkpoint

- **Found by:** an independent check of the operator's tools.
- **How it showed:** `mv latest previous; mkdir latest` amid the renames. The copy succeeded, and files of `previous` were nowhere on the disk.
- **Cause:** Each rename resolved its path again, so old files left one folder and new ones entered another.
- **Fix:** A merge [holds its folders open](../verified-copies.md#folders-that-move), and its last check compares them with what the names lead to. The undo refills the folder that was moved.
- **Test:** `TestDrawnMovesOfFoldersAndLinksLoseNothing` and `TestDrawnCopiesLoseNothingWhenFoldersMove`.
