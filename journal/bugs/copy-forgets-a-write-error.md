# A copy succeeded though its disk had failed to write it

**Showed.** A thin pool was full for a moment, and the kernel then dropped the closed files from its cache. The copy had 23 to 33 MB of zeros, with exit 0.

**Found by** an independent check of disks.

**Cause.** Linux keeps a write-back error in the cached inode. The files were synced through new descriptors.

**Fix.** After syncing, the receiver drops each file from the cache, reads all back with `O_DIRECT`, and compares that with the origin's digest.

**Tried.** Keeping files open was considered. It needs a descriptor for each file, and does not outlive [a restart](resumed-copy-forgets-a-failed-sync.md).

**Cost.** See [the figures](../verified-copies.md).

**Test.** `TestACopyFailsAndReplacesNothingIfEitherEndIsDisturbed`, where the disk loses a write. The case on ext4 was rerun.
