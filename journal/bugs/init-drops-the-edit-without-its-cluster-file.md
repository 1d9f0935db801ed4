# Without ca/cluster.yaml, braid init dropped the edit

- **Found by:** an independent check of the operator's tools.
- **How it showed:** The file was empty, and the error gave no remedy, so it was deleted. `braid init` on a file with one more relay then succeeded, and published the earlier file.
- **Cause:** The directory was taken for new, so the given file became revision 1, and lost to the folders' revision 2.
- **Fix:** A directory whose authority has issued a certificate is not new. The error for a missing or damaged file says where to get another.
- **Considered, and not built:** Taking the newest of the folders' copies unasked. After a restore the machines may have a newer one.
- **Test:** `TestInitDoesNotTakeADirectoryThatLostItsClusterFileForNew` in `internal/sys/config`.
