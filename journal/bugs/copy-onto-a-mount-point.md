# A mount point within the destination mixed two checkpoints

**Showed.** Every try replaced some files, and then failed with `EXDEV`.

**Found by** an independent check of disks.

**Cause.** The renames assumed one mount.

**Fix.** The plan compares mounts and devices, and refuses before any piece. A rename that fails all the same is [undone with the rest](interrupted-copy-mixes-checkpoints.md).

**Cost.** None.

**Test.** `test_cp_refuses_a_mount_point_before_it_replaces_anything`.
