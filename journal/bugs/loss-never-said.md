# A loss was never told once a site had left for good

**Showed.** `loss_never_said`.

**Found by** the independent checks before this round.

**Cause.** It was told only once every site that had ever been met could be heard.

**Fix.** A site that has been silent for 30 s is not waited for, [unless it is a member](outage-loses-a-whole-member.md).

**Cost.** Were the job going on at such a site, the rest would be told that it is lost. That site is not harmed, and a job that they found again ends when the two meet.

**Test.** `TestALossIsToldThoughASiteIsGoneForGood`.
