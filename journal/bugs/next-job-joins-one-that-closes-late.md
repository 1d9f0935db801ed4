# The next elastic job joins one that another site closes late

**Showed.** An independent check. Two sites close an elastic job 20 s apart, and each joins that name again at once. The first joins the old job, and gets `ErrJobLost` from its next call once that has ended. Until it closes and joins again, the second's `Join` waits, and names its own site.

**Cause.** A site that joins a running job's name is taken for one that comes back.

**Open.** Nothing was tried. Joining again after `ErrJobLost`, or another name, avoids it.

**Test.** `TestAnElasticJobMayFollowOneThatClosesLate`.
