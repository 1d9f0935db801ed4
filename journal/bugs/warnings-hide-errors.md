# Warnings hid errors from braid status

**Showed.** `warnings_hide_errors`: with 16 warnings of an old cluster file at a site, `braid status` succeeded on a stalled job.

**Found by** the independent checks before this round.

**Cause.** Each bounded list of diagnoses dropped whatever came last.

**Fix.** Each drops one of its commonest code instead: a merged list, a node's own findings, and a row that must fit its frame. A list has more places
than nodes have codes.

**Cost.** None.

**Test.** `TestManyOfOneKindHideNoOther` in `internal/proto/mesh`.
