# In a restore, an empty list of revocations passed the check that a cut one failed

- **Found by:** an independent check of the operator's tools.
- **How it showed:** A running node's `revoked.pem` arrived empty. `braid export` succeeded, and handed out the revoked host's key and the backup's list.
- **Cause:** A text that had been seen in any file of any folder was not checked again, and a missing file counted as the empty text. So a list also passed if it was a cluster file, or was like a damaged one in a stray folder.
- **Fix:** The verdict on each text of a list is remembered, and applies to every node's folder that holds it. A list that is there and cannot be read is an error too.
- **Cost:** Such a file must be replaced or deleted before any of the authority's commands works. The error says so.
- **Test:** `TestADamagedListIsNotPassedOverForBeingLikeAnotherFile` in `internal/sys/config`.
