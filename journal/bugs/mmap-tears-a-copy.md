# A mapping that was made during a copy tore it

**Showed.** A file in `/dev/shm` was mapped and changed after its copy began. The copy was part old and part new, with exit 0.

**Found by** an independent check of copies.

**Cause.** Whether to read twice was decided by a lease at the start, and such a store moves no time.

**Fix.** [The second reading](copy-of-a-changed-source.md), which no longer depends on a lease.

**Cost.** See [the figures](../verified-copies.md).

**Test.** `TestACopyFailsAndReplacesNothingIfEitherEndIsDisturbed`, where a file keeps its time.
