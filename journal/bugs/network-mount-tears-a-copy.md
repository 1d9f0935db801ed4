# A file that was replaced at its server was copied torn

**Showed.** The source was on `rclone mount`, and was replaced by a rename at the server. The copy was torn, with exit 0.

**Found by** an independent check of disks.

**Cause.** Attributes came from the client's cache, and the lease from the local kernel.

**Fix.** [The second reading](copy-of-a-changed-source.md), which no longer depends on a lease. Unless the file system is a known local one, the kernel's cache of each file is dropped before each reading.

**Cost.** A remote source crosses its network twice.

**Test.** `TestACopyFailsAndReplacesNothingIfEitherEndIsDisturbed`, where a file keeps its time. The case with rclone was rerun; no test here mounts a remote file system.
