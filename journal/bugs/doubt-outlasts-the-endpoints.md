# A host in doubt was never told once the others had closed their endpoints

**Showed.** An independent reader refuted the claim that nothing could be done. A host votes and is cut off. The others commit, wait for it as long as they may (`Close` waits 5 s), and end with an error.
When its links return, `Resolve` waits for ever.

**Found by** an independent reader of the limits.

**Cause.** Only endpoints knew outcomes, though the relays were still there.

**Fix.** An endpoint that closes with an outcome undelivered writes a will on its lifelines: the job's ledger in five numbers, with a hash of those and of the view. The relays put it in their site's row,
from which each of them copies it. (At first only two had it, which an upgrade would have wiped.)
A host of that view takes it as it would the author's own message. A relay that damages one breaks the hash. [Elastic jobs came later](elastic-doubt-outlasts-the-endpoints.md).

**Cost.** A change of protocol: about 15 bytes in a row for each will, of which a row has at most eight. An abort that is learnt so has its site and cause, and its particulars only if some host still answers.

**Test.** `test_a_site_hears_of_the_last_step_from_the_relays_of_agents_that_gave_up` in `python/tests/test_last_step.py`; `TestAWillEndsADoubtUnlessItIsDamaged` in `internal/host/endpoint`;
`TestAWillOutlastsARollingRestartOfItsRelays` in `internal/lab/sim`.
