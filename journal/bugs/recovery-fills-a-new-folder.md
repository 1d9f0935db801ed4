# Recovery put old shards into a folder that had been deleted and made again

- **Found by:** an independent check of merges.
- **How it showed:** After a kill, a new folder of the same name got about 100 old shards at the agent's start.
- **Cause:** A folder was known by its inode number alone, which ext4 reuses at once.
- **Fix:** Its birth time counts too.
- **Cost and limits:** One `statx` a folder. It does not help where a file system has no birth times.
- **Test:** `TestRecoveryPutsNoOldFileIntoANewFolderWithTheSameInode`, on ext4.
