# A copy through a link did not wait for a merge around it

- **Found by:** reading, in an independent check of the operator's tools.
- **How it showed:** A file was confirmed at `link/a` amid an earlier merge into `run`, which then replaced it.
- **Cause:** Turns compared paths as they were written.
- **Fix:** They compare resolved paths, and so does the search for a silent sender.
- **Test:** `TestACopyThroughALinkWaitsForAMergeAroundIt`.
