# A second's lack of open files failed a copy

**Showed.** The copy ended with "too many open files".

**Found by** an independent check of copies.

**Cause.** Each piece opens its file, and any error ended the object.

**Fix.** Both ends repeat an operation that fails with `EMFILE` or `ENFILE`, for up to a minute. After that, what has come is kept.

**Cost.** None.

**Test.** `test_cp_outlasts_a_lack_of_descriptors`, and `TestDrawnLandingsLeaveTheOldTreeOrTheNew`.
