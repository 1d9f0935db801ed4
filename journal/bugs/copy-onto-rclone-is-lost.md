# A copy onto `rclone mount` succeeded, and never reached the back end

- **Found by:** an independent check of copies.
- **How it showed:** With `--vfs-cache-mode full` and a local back end, a merge, a new folder, a new file and a replaced file each exited with 0, and none was then in the back end.
  Eight seconds later all four were there under rclone 1.73.3. Under Debian's 1.60 the merge was not. With the cache off, each failed at its first write.
- **Cause:** That mount answers a sync and a read from its own cache, and uploads later. No call on a file says whether it has.
- **Fix:** A receiver refuses a destination on a mount of the kind `fuse.rclone`, before it stores any piece. Both versions now refuse all four, and the back end keeps its old names. Other FUSE mounts, and sources on rclone, are as before.
- **Considered, and not built:** Renaming in an order that 1.60 survives would still confirm files that are only in the cache. Waiting has no end that can be seen. Reading back is already done, and passes.
- **Cost:** Copies that a newer rclone would have uploaded in the end are refused too. A mount of another kind that ignores syncs, or rclone behind NFS or an overlay, cannot be seen.
- **Test:** `TestOnlyAMountOfRclonesIsRefused`, with a table of mounts in place of FUSE.
