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

## A redraw, and 13,700 new seeds

On 95cfc8e6 with protocol 4, a host's hello was made two bytes shorter, by leaving out its range of protocols. That changes nothing but timing. The whole suite then failed in three tests.

| Test | It showed | Cause |
| --- | --- | --- |
| `TestLaunchSeeds` 44 | the newer of two processes was stopped | [Fixed](pause-passes-for-a-leap.md) |
| `TestAnInboundUplinkIsFoundInEveryWorld`, world 24 | no limit was told | [Fixed](inbound-uplink-found-by-luck.md) |
| `TestTroubleThatSparesTheLANIsFoundOnTheLanes`, 5% loss | the relay was not named in 10 s | Open, and not traced. It passed with 20 other seeds |

That build then ran new seeds, from 500001:

| Family | Seeds | Failed |
| --- | --- | --- |
| `TestSeeds` | 3,000 | 500018: [a false reason for an abort](view-ends-with-a-false-reason.md), which is fixed |
| `TestElasticSeeds` | 3,000 | none |
| `TestSuccessionSeeds`, `TestLaunchSeeds` | 2,000 each | none |
| `TestTurnSeeds`, `TestGraceSeeds` | 1,500 each | none |
| `TestCasualtySeeds` | 700 | none |

No judge was wrong. So the families now fail far less than once in 2,000, and most of a redraw's risk is in scripted tests whose verdict depends on their world.

## Two lost jobs on 9b6e217f

**`TestSuccessionSeeds` 100: the judge was wrong.** Host 2/0 lost power in commit 67. Its new process had caught up to 58 when the sole member was killed, so no live host had its groups after 67.
The judge took any fetch for proof that a site had the state. `stateIsGone` now asks whether such a host ever reached the last commit. With that the seed passes on 9b6e217f, and the planted `lost-job` and `lost-by-one-disk` are still caught.

**`TestElasticSeeds` 356: Braid was wrong.** The members were sites 1 and 3. A spare stood in for 1/0, and 1/1 was in doubt, having voted. Then site 3 left, without voting. Host 2/0 had two groups in reserve, and 1/1 had the third.
`delegate.inReserve` omits a host in doubt until every member's delegate has gone, and site 3's still had its seat. So `abdicates` found that no state would survive, and site 3 ended the job with an empty view.

With `stateSurvives` taken out of `abdicates`, the job is revived and the seed passes. That is no fix, since the last member to leave must still end a job whose state is gone.
Listing the hosts in doubt in `inReserve` at all times changes the whole run, so that trial showed nothing.

The fix is `needsRevival`. The last member counts the other members' hosts that are in doubt, since they are excluded once every first host has gone. If it has voted itself, it first ends the step with the seats as they are.
The seed had passed since 431bd2b2, with the cause still there. `TestTheLastWholeMemberLeavesAJobWhoseStateLivesElsewhere` shows it directly.
