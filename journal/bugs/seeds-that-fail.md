# A few new seeds of the simulator fail

**Found by** campaigns on 352f6118, where these seeds replay. Later changes of timing make them other runs. None gave a wrong answer.

| Seed | It showed | Cause |
| --- | --- | --- |
| `TestSuccessionSeeds` 301872 | a lost job | [Fixed](host-without-its-first-host-is-given-up.md) |
| `TestASiteGetsInBehindASoleMemberOnAVerySlowLink` 2 | an exclusion | The site skipped a replay of over 30 s, as the manual says. The judge now allows that |
| `TestElasticSeeds` 302854 | a lost job | No live host had the last commit. The judge seems to count a site that has since fetched an older state |
| `TestElasticSeeds` 202724 | a site left out | [A pause delayed the finding of a relay's loss of power](healthy-site-is-left-out.md) |
| `TestSuccessionSeeds` 300786 | a site that never got in | Two of four relays were down, which the promises allow for, and the job named them. It committed every 5 s, and the simulator's operator wants 10 s without a break |
| `TestCasualtySeeds` 302311 | an exclusion amid a replay | The members dropped the results that it needed, when another site asked for a newer state |
| `TestSuccessionSeeds` 302373 | the newer of two processes was stopped | They started 18 ms apart, and [the newer heard a bulletin first](both-processes-are-dismissed.md) |
| `TestSuccessionSeeds` 301743, 302746 | `ErrReplaced` at a host that had no successor | [One cause is fixed](fence-passes-for-a-successor.md). With that, the first gives the same error two seconds later, which was not traced |

`TestALeadTooSlowEvenForItsCheckupsIsReplaced -seed 14` once failed, and passes on 352f6118. It was not traced.
