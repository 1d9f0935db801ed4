# Two tries at a step's tail

The last 0.6 s of the main job leave 0.35 s of the network idle, and the last 1% of its bytes take 0.24 s. A link that shrinks then holds its chunks while others have nothing to do.
**Neither try gained beyond noise, so neither is kept.** Both are in 8deacaad.

Figures are changes of the mean in paired studies (`scripts/study.sh NAME -gap 6s`), with one standard error.

| | `larkspur.json`, 48 steps of 2.58 s | `sixteen.json`, 12 steps of 4.46 s |
| --- | --- | --- |
| A chunk of the tail that is 0.1 s overdue is copied over an idle detour, and its link's queue takes detours at once | -0.028 ± 0.020, 23 faster; 1.1% more bytes | +0.003 ± 0.024 |
| In the last 0.3 s a result leaves its tree behind 40 ms of queue, not 150 | -0.007 ± 0.019 | +0.041 ± 0.040 |

The first agrees with an earlier prototype's -0.03, so it may be real. But fewer than half of the steps were faster, and it is one more reason to resend. It would take some 200 pairs to tell.

**Not built: a receiver asks any holder for its last results.** That should reach what a copy from the same sender cannot, since the sender's own links may be what is slow. It needs three things that copies do not.
A holder must keep its chunks as they were coded, or a lossy result would be coded twice. A member that gets a result early must still pass on the original, which names those below it. And it does nothing for a late partial sum.
