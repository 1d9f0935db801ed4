# A peer's Fetch crashed a host that had freed its result

**Showed.** `fetch_reads_freed_dst`: a segmentation fault at the healthy host, when a restarted one fetched a result whose `dst`, from mmap or C, had
been given back.

**Found by** the independent checks before this round.

**Cause.** The last commit's `dst` is served after `Commit` has returned it to its owner. The copy was checked against its hash, but nothing allowed
for pages that were gone.

**Fix.** The copy turns a fault into a piece that is not there, so the asker tries another peer or gets `ErrNoResult`.

**Cost.** None.

**Test.** `TestAFetchFromAHostThatHasFreedItsResultFindsNone` in `internal/run/apitest`.
