# A copy succeeded though its source had changed

**Showed.** During a copy an empty file was written, one was added, or one that had been sent grew. The target had the unfinished checkpoint, with exit 0.

**Found by** an independent check of copies.

**Cause.** A file was looked at only when a piece of it was read.

**Fix.** Before it gives the digest, the origin reads everything again and lists it again. The second reading begins after the first has ended, so if they agree the source held those bytes in between.

**Cost.** See [the figures](../verified-copies.md).

**Test.** `TestACopyFailsAndReplacesNothingIfEitherEndIsDisturbed`.
