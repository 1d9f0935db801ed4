# A site that was catching up gave up its state too readily

**Showed** as a second exclusion and a second fetch, in `TestASiteThatCannotKeepUpIsAdmitted` on 20 of 20 seeds. No result was wrong.

**Found by** CI, after [the fix for sole members](sole-member-outruns-a-slow-link.md).

**Causes.** The pause was estimated from the time of one replay, usually the first. That result is fetched alone, so much of its time is round trips: the estimate was 23 s, and the truth 12 s.
And the limit of 10 s took a newer state to cost nothing. It comes only after the results that are on their way, which took 4 s here and 15 s on a link of 30 kB/s.
In the second case the members saw no progress, ended their pause, and made 156 more commits.

**Fix.** The estimate is the bytes that are lacking, at the rate at which results have come since the first, over at least 2 s. The limit is 30 s, and the members wait as long for the newer state to begin to come.

**Failed attempt.** The better estimate alone. The pause is truly over 10 s, and the later decision left more results on their way, so that the site behind a sole member did not get in.

**Cost.** Members may pause up to 30 s for a replay. They wait 30 s for a caller that hangs just after it has given up its state. The limit is a judgment from these two runs.

**Tests.** That one, and `TestASiteGetsInBehindASoleMemberOnAVerySlowLink`.

**Left.** The second fails with `-seed 2`, alone among seeds 1 to 20, which all passed before: "host 1/1 was excluded, though nothing has failed".
By the code, the judge knows nothing of this documented exclusion, and objects if another host of the site is amid a replay. It has not been traced.
