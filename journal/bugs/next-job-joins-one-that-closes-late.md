# The next elastic job joined one that another site closes late

**Showed.** An independent check. Two sites close an elastic job 20 s apart, and each joins that name again at once. The first joins the old job, and gets `ErrJobLost` from its next call once that has ended. Until it closes and joins again, the second's `Join` waits, and names its own site.

**Found by** an independent check.

**Cause.** A site that joins a running job's name is taken for one that comes back.

**Fix.** An endpoint that has closed a job enters that same founding again only once it has decided a later step, and is not `Finished`. Until then it is ready to found the next.
If the late site does take another step, [nobody can tell](../limits.md#beyond-any-fix) a return from the next job. The first then gets `ErrJobLost`, as before, and the second's `Join` now names it and says why.
An independent trial (`quits_1_of_2`) found a site kept out for ever, having said `Finished` to members that needed it and so could commit nothing. Now any later abort lets it in
(`test_a_site_that_has_called_the_run_finished_returns_to_others_that_wait_for_it`).

**Cost.** A site that closes and joins again on the same endpoint may get its state one step later.

**Test.** `TestAnElasticJobMayFollowOneThatClosesLate`, `TestASiteThatJoinsAJobWhichThenEndsIsTold`.
