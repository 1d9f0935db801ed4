# A second save within a second tore a copy

**Showed.** On a file system whose times are whole seconds, a file was saved again as its copy began. The copy was torn, with exit 0.

**Found by** an independent check of disks.

**Cause.** A time was trusted however recent it was.

**Fix.** [The second reading](copy-of-a-changed-source.md), which no longer depends on a lease.

**Cost.** See [the figures](../verified-copies.md).

**Test.** `TestACopyFailsAndReplacesNothingIfEitherEndIsDisturbed`, where a file keeps its time.
