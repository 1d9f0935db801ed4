# In an elastic job, a host in doubt is never told once the others have closed their endpoints

**Showed.** As for [a fixed job](doubt-outlasts-the-endpoints.md): a host votes and is cut off, and the others commit, give up on it with an error, and end. It stays in doubt until its caller gives up. Nothing wrong is applied.

**Cause.** Only endpoints know an elastic job's outcomes.

**Open.** Not tried. A fixed job's will is five numbers. An elastic host can only adopt a whole record, with its members and exits, which is too large to lie in a row. A will for the one step would end the doubt, and leave the record behind it.

A fixed job's host waits likewise if no site has a will for it: each endpoint closed with its relays out of reach, or those have since restarted all at once, or taken eight newer wills.

**Cost.** None.

**Test.** `TestAWillEndsADoubtInAnElasticJob` in `internal/host/endpoint`, expected to fail.
