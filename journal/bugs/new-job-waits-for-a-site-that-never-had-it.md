# A new job waits for a site that never had it

**Showed.** A site with seats in 20 elastic jobs lost power. Of 30 jobs with new names at the other sites, about one in five waited until it came back.

**Found by** an independent stress test.

**Cause.** Relays knew a far site's seats only as a Bloom filter of 64 bits, and founders took a false positive for their own job.

**Fix.** Relays [pull the records themselves](../relay-state.md), and names are looked up exactly. All 30 now begin after 30.5 s.

**Test.** `TestNewJobsDoNotWaitForASiteThatHadOnlyOthers`.
