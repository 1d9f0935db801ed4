# A copy succeeded into an offered folder that had been set aside

- **Found by:** an independent check of the operator's tools.
- **How it showed:** `mv models aside; mkdir models` during a copy, or the same with a link. It succeeded, and `models` was empty.
- **Cause:** The check of the destination's path began at the folder that had been opened.
- **Fix:** It begins at the offered path.
- **Test:** `TestDrawnMovesOfFoldersAndLinksLoseNothing` and `TestDrawnCopiesLoseNothingWhenFoldersMove`.
