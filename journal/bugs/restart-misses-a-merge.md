# A restart did not undo a merge that went through a link

- **Found by:** an independent check of the operator's tools.
- **How it showed:** After a kill amid the renames into `current/latest`, the folder went on lacking files, and nothing was logged.
- **Cause:** The pointer was written through the link, where recovery does not look, and held a path that could come to mean another folder.
- **Fix:** It has the resolved path, and the identity of the folder there. If that has moved, recovery searches for it, and warns if it finds none.
- **Test:** `TestARestartFindsAMergeWhoseFoldersHaveMoved` and `TestARestartWarnsOfAMergeThatItCannotFind`.
