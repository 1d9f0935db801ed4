# Fault tests that were made easier

Two fault tests were still easier than they had been, and both are restored. A test that is eased to pass hides
the bug that failed it: the first of these hid a lane that lost data which it had acknowledged.

## The doubled limit on a hang

`d59ccb9`, a change to relays, also doubled the scripted simulator's limit from one minute to two. At one minute,
`TestVerySlowLinksStillAdvance` failed for two sites at 10 kB/s. We expected the rate control to be at fault, but
a trace showed that it had found the link's rate within two seconds, and that whole chunks were vanishing.

A lane's receiver dropped an unfinished frame 10 s after its *first* shard. On such a link a 56 kB chunk with repairs takes
longer than that. The sender had seen those shards acknowledged, so only the host's timeout, about 27 s later, sent the chunk again.
The 10 s now count from the *last* shard (`TestAFrameThatArrivesSlowlyIsNotDropped`).

| 200 kB each way at 10 kB/s | before | after |
| --- | --- | --- |
| two sites | over 60 s | 38.4 s |
| six sites | 58.4 s | 27.5 s |

The faster links' times did not change.

## The search for others

We read the code that the 195 commits up to `e57b9ff` removed or changed in a Go or Python test, the simulator, chaos, the audit, the model,
the Makefile and CI, and what they added inside existing functions there. A test that was eased before it was first committed leaves no trace.

| Commit | What it eased | Now |
| --- | --- | --- |
| `d59ccb9` | The limit on a hang, as above | **Restored** |
| `82d0e5a` | `make chaos` ran three seeds at a time, not four, and so under less load. Its title did not say so | **Restored** |
| `a94edeb` | The simulator's judge, for seed 5818: a reused number kept its old date, so its abort could borrow an earlier step's cause | Restored in `20617ca` |
| `a94edeb` | The same judge stopped holding a job to a commit merely because some process was older than the step's date | The test was wrong, by argument (the seed no longer plays the same). A reused number is dated from its first outcome, so a process could be older than that and yet have replaced the one that voted. A commit needs every host's vote, so the voters are exactly who must remember. The judge is [stricter now](step-numbers.md) than it ever was on aborts |
| `ecb3311` | Chaos let a missed deadline name any site | The old rule, that it name the caller, was never promised. `fb8a939` demands a site that the record implicates. Any site still passes if the record implicates none, or for silence on a path with a fault, where neither end can tell |
| `82d0e5a` | Chaos did not count a restarted site towards a majority | Restored in `fb8a939` where nobody has voted. Where one has, the test was wrong: no protocol without a disk can decide (`TestMajorityWithARestartedSiteWaitsOnAVotedStep`) |
| `58996ff` | Chaos forgave a late `Commit` for time in which the process did not run | The test was wrong: such a process cannot return. Since `fb8a939` only measured time after the deadline counts, where at first any pause excused everything |
| `e6066f7`, `fb8a939` | Step numbers may jump | The promise changed, so that no number is used twice. `60cca40` allows it only after restarts that can spoil a majority |
| `b625afc` | Two sites may give different reasons for one abort | The price of aborting alone, which the restored rule of `82d0e5a` demands. `60cca40` allows it only for the last abort before a jump |
| `1c579c0` | The commit judge looks for votes in the view that the step ran in | The test was wrong: it looked in the next view |
| `7597ec5` | The audit allows a lost job, and hosts killed together not hearing of each other | Only in the bouts that the same commit added |
| `ce5e6ac` | The audit tells apart two processes with one pid | The test was wrong |
| `1c80c2a` | The lanes' rate tests are skipped under `-short` | They still run in `make test`; only the second run, with the race detector, leaves them out |

Three commits changed what the simulator imitates, to follow the system: the time to give up a partner (`e303af0`), the LAN's timeout
(`e2451f8`) and the timing of arrivals (`8dab21f`). None changed a judge or a limit.

## The campaigns

Each ran once on `9452b77`, which has these fixes and those for [step numbers](step-numbers.md) and [lateness](lateness.md). The load average was up to 64 on 32 cores.

| check | seeds | faults | committed steps | failed |
| --- | --- | --- | --- | --- |
| `make sim` | 1-100,000 | 830,234 | 1,069,460 | 0 |
| `make chaos`, four at a time | 1-20 | 606 | 10,419 | 0 |

`TestRandomFaults` then passed 100,000 seeds on `bc4ced7`, with its new rule on lateness.

## An independent check

It found two of the later changes looser than what they replaced, and one old easing that the list above misses.

| Change | Verdict |
| --- | --- |
| `ca372d1`, a job may begin anew at 10^9 | **Looser; now tightened.** The old test was right by the old promise (step 0). The promise changed, and the new judge allowed more than the new promise does. Two planted bugs that the old judge caught passed it: a skip for no reason, and a number used again beside a survivor that had restarted once before. `internal/host/commit/anew_test.go` catches both, and the system passes 40,000 seeds of it |
| `a94edeb`, judging by who voted | The old test was wrong. Seed 5818 replays on that commit's parent: the process that it blamed started after the voter had died |
| `fd958ef`, `ed3e8a0` | They only tighten. The simulator still asks only whether each host has *ever* restarted, not whether it has since the step |
| `7920ad1`, `8781c12` | `--values mixed` has the old whole-number steps. But three lab tests, one with a fault beside it, had gone from comparing bits to a rounding bound. **Restored** |
| `82d0e5a`, **missed above** | It also counted a lost job as a breach of *one outcome*, so the planted `no-quorum` is "caught" with no split seen. In four runs of six, the five breaches shown were all lost jobs. It is left so: a host that hears of a past unlike its own stops, and may never report the other outcome, and any breach fails a run |

Reading `6093509` and `9452b77` showed no split outcome, reused number or hang.

## In the last fixes

Independent readers went through every change from 596afaa to 351246b. These were looser. Nobody else has read the later ones, which restore cases or tighten a judge.

| Commit | What it eased | Now |
| --- | --- | --- |
| `3cf75b3`, `b1a8e16` | The simulator let a fixed job be lost, or wait, when every relay had restarted | **Restored** in `c71d86a`, which undid the rule that needed it |
| `3cf75b3`, `4f4fbc0` | A sole member may be lost with its only relay, and two tests got a second site | **Looser,** by [the cost of a fix](bugs/sole-member-loses-every-relay.md). The old cases are expected to fail |
| `4751a35` | A retry was allowed 1,000 tries, not 6, and two minutes, not 30 s | **Restored** in `0c45787`, once the system was mended |
| `0e0e887` | A death may be told a minute after an outage, and not at once | Looser by that cost, but it now asks after a day and a year too |
| `fedacd5`, `75702fd` | Each swapped one case for another | **Restored** beside the new |
| `ecbdfdd` | `test_upgrade_shrunk.py` got a longer timeout and `Patience` | **Restored** |
| `ecbdfdd` | In `test_upgrade_outage.py` an agent may stay for 120 s, not 20, beside an outage of 17 | **Looser, and not restored** |

## When agreement moved to the relays' disks, and the client stopped guessing

An independent reader went through every line that changed in a test, judge, model or harness from 9d5efc6 to 96efe5de, and ran the old form where in doubt.
Three easings hid faults of the system. The authors' own lists missed several, and gave one of those three as a rename.

| What was eased | Now |
| --- | --- |
| Seven tests returned early, and passed, if a site's only relay had an old disk. In one the job had grown to a second site, and a restarted founder ended it with all its commits | **Restored** in four (`c7d64985`), and the fault fixed (`8c61eaab`) |
| Two tests came to demand the loss of a sole member, for one empty disk with no host down | **Restored,** and fixed where there is another site. In a cluster of one site it is an expected failure |
| A script with no `iteration()` that timed out at one place was lost after 100 tries, not within 5 | **Restored** in `4916c629`, with the old rule |
| The simulator's operator mended relays, and its judge allowed a loss, with no fault of a host. One dead relay of a sole member's two was enough | **Tightened** in `c7d64985` |
| The new judge of launches allowed two runs for one bad disk, beside a sound relay that remembered. It also let any live process be told that it was replaced | **Tightened** there too |
| Chaos owed no commit of a fixed job after all faults had ended, in 7 of 12,000 episodes. A full disk alone excused leaving a site out. A job that might wait owed no outcome | **Restored** in `80923887` |
| Nothing ran `step.pml`'s two largest searches, or any search of the decree that holds with an empty disk. Its planted bugs could trip any assertion | **Restored** in `b91ed9f8`. `make models` runs more |
| `TestRandomFaults` let a run forget a commit beside a host that had never restarted | **Restored** there too |
| Eight scripts lost or moved their `settle()`, and two were rewritten, where the upgrade adds one line | **Restored** in `4916c629` |
| Three elastic scripts got `epoch=`, and nothing ran them without | **Restored** in `dd89e6d8`. Two now demand the documented error |

These remain looser than at 9d5efc6.

| What | Why |
| --- | --- |
| A change of view may wait, and a job may be lost with over half of its disks, when relays fail along with a member | Promise 3 as amended. The simulator allows for any panel since the job last committed for 5 s, which in short runs is any at all |
| Promise 3 lets a job on one site wait for a single failed relay or disk (`a4193f60`) | No single fault should do that. It is a known issue, with two expected failures |
| The audit no longer demands that a site be left out if it goes at the same instant as most relays of two others (`2f113456`) | The amendment again. The bout is kept, and demands progress after healing (`b7cc2771`) |
| A relay "has no TCP lane" with up to three connections for each peer, where it was eight in all (`b399d416`) | The test failed once in five, on idle stand-ins and not a lane. Why those stayed for over a minute is not known |
| The new test of rolling restarts waits for each relay to catch up (`7a5f244f`) | Operators wait on that between two disks. It now waits whether or not the disk was kept |
| A relaunch waits for a relay that died long before the crash, if each site has one and no relay saw the end | [The old run may be alive beside it](limits.md#beyond-any-fix). The test's case for that used to go on |
| A founder may wait for a view that is only on some disk (`e85f7e03`), and a process whose clock has leapt may pass for the older (`c2d291ab`) | Each excuse came after a seed failed, 125 and 3311. The judge was wrong, by argument: founders must fence an accepted successor, and a leap looks like a pause |
| A skip may rest on a dead host's offer (`5d1d9814`), and an abort on restarts of hosts that are seated again (`7a3b4477`) | These too came after seeds failed. Both still need most first hosts to have restarted, as the promises say |
| Three tests skip the variant in which a run's only voter has an old disk. An old process does commit in them | [A stated assumption](limits.md#what-agreement-assumes). Notes in memory stopped it |
| Of two foundings that meet after every disk was wiped, both are lost. One used to go on | The younger gives way before the older finds that no disk is left |
| `elastic.pml` is gone | It modelled a step that changes seats. That a member votes only with the present state, on exactly the members' inputs, is now checked by the simulator and chaos, and by no model |
| The race detector no longer runs the simulator's scripts, the models or `TestPartitionAtEveryMessage`, and runs the root's tests only with kept disks | All run without it, and but for the root's a world is one goroutine. The scripts passed under it once, on 05613585, in 28 minutes of CPU |
| `apitest` is raced alone, and no longer beside other packages (`96efe5de`) | On a busy machine a stopping forwarder missed its 3 s. The load was lowered, and the system was not changed. [Undone since](ci.md) |
| A drawn loop that breaks the rules, by repeating calls after a signal, gets a world with no other group (`ba278824`) | The test is new. With several groups its ranks wait until the timeout |
| A new case in `test_positions.py` was moved to the end of its process (`37b34e21`) | In the old order the next case fails. Gradients left by the earlier model have it refused in `backward()`, and not at `step()`: an error either way |

Two of the reader's doubts were wrong. `elastic.pml`'s early seat does have a planted bug in the simulator, named `early-vote`.
And the script that `986059ca` replaced, with a link cut one way, had never passed, and fails on 9d5efc6 too.

## When founders came to fence two sites

An independent reader went through every changed line of a test or judge from 90ccdf6d to c0f0e683, and the judge's change in 178159f6.

| What was eased | Now |
| --- | --- |
| The judge of launches excused two runs for any two bad disks in the cluster, even if one of the old run's sites had a sound relay that remembered. That easing had been undone once before | **Tightened** again. Seeds 1 to 1,200 pass |

These remain looser.

| What | Why |
| --- | --- |
| Founders may wait unless two of the old run's sites are whole, where one was enough (`lacksWholeSites`, `lacksOtherSite`). Two scripts now show the relays their hosts' ends, two run on three sites, and one lets its founder wait | [It stops a wrong answer](lone-disk.md), and takes a dead relay and hosts that ended unseen. A new test demands that the wait names the relay |
| A job on one site may wait with no fault of a host, if one relay has restarted and another ails (`mayLackWitness`) | The same. It takes two faults, but of relays alone, which is more than the design allowed. The judge does not ask that the restarted relay be the only live one |
| In a cluster of one site, a fixed job may be lost with no fault of a host (`mayBeLost`) | With one relay that is a single fault, which the job used to outlive. It is [a known issue](bugs/sole-member-loses-every-relay.md). The judge asks for most disks, and the promise for all |
| A step may abort as *regrouped* though no site is left out, if one was silent and a result was used (`178159f6`) | The excuse came after seed 197 failed. It is the price of summing early without a silent site, which gains only time. Before, such a silence only delayed the step. The promises now say so |
| An old run may commit a step that one of its hosts began after waking, if the other had begun it before (`2e05cf69`) | The test was wrong: the promise has always said "some host" |
| A loop with no `iteration()`, with buffers and an opening call, may be refused (`9fd75791`) | The reference says so. It used to count a batch twice, unseen by the test |
| With a `Grace`, a site may be left out with no fault | That is the feature. Without one, the judges are as they were |
| A flipped bit in a sealed packet's addresses is no longer looked for in `wire` | Its key binds them, which `keyring` tests |

As strict, or stricter: the bit flipped in a host, the planted `unchecked-bit-flip`, the overlay's tampering, the error after a commit, the counts of shared steps, the fixture that waits for agents, and three expected failures that now must pass.

## When the judges were held to the promises again

Each easing above that could hide a bug was compared with its promise. Where a row below differs from one above, this one is current.

| What was excused | What is demanded now | Seen to fail with |
| --- | --- | --- |
| With a grace, chaos owed nothing unless every site was able | Most members commit. Clients record each change of members, since a late site is told nothing. A step whose broadcast's root is away must abort for that | `grace-hang` in `braid lab chaos --grace --seed 12 --episodes 1`; forged records in `TestAJobWithAGraceOwesProgressWhileASiteIsAway` |
| The simulator's seeds of a grace brought every host back before they demanded anything | `TestAwaySeeds` demands ten commits while one site is away and another is often late | `grace-hang` |
| Any *forgotten* abort of an elastic job; in chaos, any at a troubled site under a grace | More than six aborts in a row, and a fault. The simulator also wants them to differ, and for an elastic job that no first host which knows can be reached | `forgotten-cause`; a forged record. On `ba4460d8`'s rules, grace seed 35 and late-root seeds 8 and 14 |
| Any abort of a fixed job once there had been a fault, but for four causes; and those by any later step's cause | *Late* needs that step's deadline, *requested* that step and site, and a cause that no caller gives is refused | `forgotten-cause` |
| A fixed job's loss, if most first hosts had ever restarted | They have yet to join again, and every other site had voted | `lost-unvoted` |
| An elastic job's loss, if each member had lost any host, or most their first | No member has its first host; or nobody has some group's state; or most first hosts have gone and all the rest had sealed the step | `lost-job`, `lost-by-one-disk` |
| A loss, for any panel that the job can have had (`mayHaveLostCopies`) | Also over half of the latest panel that the disks show. In a cluster of one site with no host down, every relay | `lost-by-one-disk` |
| A wait, for any restarted relay (`mayLackWitness`) | It is the only one that is well | no planted bug |
| After a late site gave up a step, any abort for too few sites, and a loss (`7231ae70`) | It explains the loss of that site's seat and state, and no abort | no planted bug of its own |
| A process that is dismissed after its clock has leapt, or along with its rival (`passesForOlder`) | Only one that was launched within a second of a rival which has not been dismissed | `younger-stops` |
| Any resends of an object (`7534fbf0`) | The first bound, at the first size | Two receivers a site: [an expected failure](bugs/second-receiver-costs-headers.md) |
| The audit had no job with a grace | `late_by_the_grace`, `late_sites_hold_up_nothing` | `short-grace`, `late-fetch`; three forged records |

The first forms of these judges were wrong twice. In seed 738 the only disk was never writable, so no disk showed a panel. And twelve casualty seeds failed because a host that withdraws was not counted as having lost its own part.

One judge became wider. In away seed 20 a host sealed its step and was paused, and the step's second run waited a whole grace for it. The judge went only by first seals, and now counts such a pause as lateness.

These remain looser than the promises.

| What | Why |
| --- | --- |
| The simulator's operator mends a relay for a launch in a cluster of three, even if the other two have met it; and for a relaunch, even if a relay saw the old run end | Not done. `TestOneDeadRelayOfFourStopsNoLaunchAndNoRelaunchAfterACrash` and `TestTwoOfThreeRelaysServeALaunchOnlyWhileNeitherHasRestarted` demand both |
| A wait for relays is judged by any panel that the job can have had | Not done. The job must name those relays, and go on once they are mended |
| The simulator does not check which site a *late* or *silent* abort names | Chaos and the commit protocol's own tests do |
| Chaos takes a site for late after half of its grace | Real processes need the rest for news to travel. The simulator allows 350 ms, and the audit one second of four |

## When relays came to note commits, and elastic jobs to be revived

An independent reader went through every "Fault tests" commit from `d68614d3` to `ce302202`, and what other commits and merges there changed in a test or judge.
It also read `625f1a62`, `a3e5aec2`, `a5537309`, `de9757e9`, `5a678ea0`, `d2b6cadc`, `de0b1970`, `20e1c857` and `d68614d3`, which are as strict or stricter.

| What was eased | Now |
| --- | --- |
| `30f52f53` dropped the case of a host that stays dead while a commit lacks its note | **It hid [a new bug](bugs/unnoted-commit-waits-for-a-dead-host.md).** The case passes on `d68614d3`. It is back, and passes since the fix |
| `142d5a5c` dropped the case of a closed job's deferred chunks | **Restored.** It fails as it was, but lacked the `Leave` that the public `Close` does first |
| `11044e59` and `03ab5835` excused a loss just after a site's fetch, even if its host had kept the state | **Tightened** to a host that has lost its state, and so has no reserve |

These are looser, with ground.

| What | Why |
| --- | --- |
| A host that has voted keeps no reserve (`f8f4d350`) | Promise 5 says so, and it is a known issue. Any such loss used to be excused |
| A replaced process that has missed a change of members may say that it has too few sites (`03ab5835`, `e7712dff`) | It commits nothing, as promised. Revival seed 6 needs the excuse. It covers any change, and not only a revival |
| The operator mends relays for an earlier `Join`'s claim (`c8b71a66`); a replaced host's fetch proves nothing of its spare (`e7712dff`) | The judge was wrong, by argument. Each change came after a seed failed |
| New relays meet the old before a launch (`f6fb8872`); a site is lost just after the start (`b22dc964`) | Both old cases now wait, since going on could fork a run or drop a checkpoint. The changelog says so |
| A test of the grace skips the founders' check (`22d0c787`); a pass that is cut short has a model (`0280d7e0`, `1689f54d`) | They follow breaks that the changelog lists |
| On lossy links only the slow host's duplicates and resends count (`03a36df7`) | The test was wrong. The old count is kept on links that lose nothing |
| A forwarder's idle connection is answered before the stop (`5d68c9ad`) | The test raced. One that is unanswered waits for the next forwarder |
| Four relays over a very slow TCP link may pass or fail (`14d734aa`) | That was an expected failure. Two relays must now pass |
| Timed packages get 20 minutes, not 10 (`ef7ab862`) | No test's own limit changed |

The other "Fault tests" commits are as strict, or stricter.

### The promises

| Weaker than on `d68614d3` | Why |
| --- | --- |
| A job or a launch may wait for relays that new ones have never reached | It is the cost of [adding any number](bugs/added-relays-fork-a-run.md), which could fork a run |
| DDP's buckets count as no input; a job on one site is lost if the cluster has no second relay and no vouchers; "elastic jobs are not ready for use yet" | Only the wording: other passages said so already. No judge rests on the last |

Two waits are in no promise: the new bug above, and that for [two relays that start on hung disks](limits.md#beyond-any-fix).

### The limits

Of the new entries in [limits.md](limits.md#beyond-any-fix), one clause failed: [very close checkpoints](bugs/older-checkpoint-frozen-or-unread.md) look like no random start. It now has an expected failure.
The proof for [a relaunch after a loss of power](bugs/relaunch-after-a-power-loss-waits.md) paused the old hosts, and promise 3 lets such a job wait. It holds with hosts that are cut off, as its test has them.

## When notes hid a planted bug

Once commits waited for a relay's note, none of 4,450 seeds of launches showed two runs under `no-check`. Presumably that round trip gives the fence time to be heard, and relays refuse a finished run's notes.
The planted bug now skips the note too, and five of the first 115 seeds catch it. The judge and the seeds are unchanged. A second reader agreed, and noted that no test now shows the loss of the vote's check alone.

## The changes since 352f6118

An independent reader went through the changed tests, proofs and promises at 0bb457cf, and ran three experiments.

| Change | Verdict |
| --- | --- |
| A replay that is too long excuses an exclusion (`83f8df32`) | The old judge was wrong, but the excuse was too wide. It now holds for one team until the site is seated or its first host restarts, and only while that host asks the members to pause. The exclusion is counted |
| Either witness of a replay may have lost its first host (`83f8df32`) | Promise 5 says so |
| A `break` no longer gives DiLoCo's sites one model (`1d621a8b`, `d0260548`) | Not as strict. It is [a known issue](bugs/left-loop-only-warns.md), whose test now has each way of leaving |
| No view is forged in the answer to a note (`badbadf1`) | No promise gives progress while every relay lies. One relay now forges those too |
| A copy waits a second after its receiver's reboot (`78630620`) | Its check of the order is untouched. With 1 ms, three seeds of 835 were refused |
| A finished run may take 300 bytes (`256e6dc7`), and a key is replaced 400 times | Costs of signing |
| A host that never reached the last commit keeps no state (`e53a4595`) | Another reader found the old judge wrong, and asked that a host which voted for that commit still count. It does |
| `5af15cdc`, `6e7d207c`, `39952f78`, `16fc94c2`, `18f5b0d0` | As strict, or stricter |

Two proofs failed, on a denied note in a job of several sites, and on DiLoCo's returning sites. The first [has been fixed](bugs/relay-denies-its-note.md), and the second is [open](bugs/returning-sites-have-no-count.md).

## When a commit came to need two notes

A reader who had not written [the change](bugs/relay-denies-its-note.md) went through its three changed tests, and planted a bug under two.

| Change | Verdict |
| --- | --- |
| A commit's only notes are at two voters that a move drops (`df01ddc7`) | As strict. It still fails if a view that drops a panel keeps its old state |
| A forging relay answers every third note truly (`c891dd8d`) | As strict on what hosts enter: they are shown the same forgeries. It asks less of progress, which is a cost of the fix: one relay that spoils every note now holds up a job of two sites with one relay each. It is its site's only one, and could as well drop the data |
| A small step takes five delays with one relay a site (`4bbfbcd6`) | Looser by just the recorded round trip. The old limit now holds for two relays a site, which had no test |

The forging test passes even if `views.genuine` believes every answer, before the change as after it. Its forged records lack warrants, which turn them away first. `TestNoHostTakesUpASuccessorThatARelayHasAddedToATrueRecord` forges only what no warrant covers, and fails without that check, as `TestRandomFaultsAmidForgeries` does.

## A forwarder's drop, and two heirs

A reader who had written neither change went through these.

| Change | Verdict |
| --- | --- |
| A writer that never reads makes some forwarder exit with an error (`a44de194`) | Stricter. It had demanded a clean exit though a closed upload was dropped |
| The test of two heirs loses its mark, and a variant gets one (`cccf892e`) | As strict. The old test is unchanged and must now pass. The new one asks the same of another order of events |

## Stray gradients, unsaved buffers and spelt loops

| Change | An independent reader's verdict |
| --- | --- |
| Sixteen drawn retries run in four launches (`796c89ad`) | As strict on results, and a hang still fails. It could miss a slowdown, or a fault that takes over four models in one process. One launch had met the guard of 120 s once, at a load of 425 on 32 cores |
| A test's cache moves into a child module (`9ae6b821`) | The old form would fail, as the first hand-over passed it and the present one does not. [The known issue](bugs/unsaved-buffers-stay.md) has that cause, though only in a unit test |
| The spelt loops that are right and those that are refused have a launch each (`f3765ae1`) | As strict on results, and a hang still fails. It could miss a slowdown, or state that the first part leaves for the second. One launch had met the guard of 300 s once, in its last loop, on a slow machine; alone it has the pace that it had on 42a508c9 |

## A shorter patience, a third site, and three new tests

An independent reader went through `6115f29b`, `3c21088c`, `3f3afe19` and `543e78b0`, and ran the old forms. Only the first changes a test's patience or number of sites, and its subject does not say "Fault tests".

| Change | Verdict |
| --- | --- |
| A DiLoCo site returns to a frozen layer with a patience of 5 s, not 120 (`6115f29b`) | The test was wrong. With too few sites a step aborts only after the patience, as promised, and that was the test's whole limit. As strict on the weights: it fails without `716ac099`. The run takes about *two* patiences, where its comment speaks of one: 13, 43 and 83 s for 5, 20 and 40, and 6 s by default |
| A founder that loads badly is in a job that needs three sites, not two (`6115f29b`) | **Not shown to be wrong, and restored.** The commit's reason does not fit, since this test's patience was 5 s already. The old form passed three runs of three on that commit's parent, and its case passes on `2fca1d21`, even with that site 45 s late. With three it demanded the same error, but not where the others can go on. `test_a_site_that_loads_something_else_stops_alone` has that only for a site that returns |
| A model that counts in its attributes also holds nested settings (`3c21088c`) | Stricter. No limit changed, and no case of a refusal was dropped. It fails if plain objects are not put back, as does the new test of a configuration |
| A replica dies as a torchft quorum meets (`3f3afe19`) | New, and eases nothing. It asks less than its name: with a timeout of 2 s it allows 55. So it catches the stall of a minute, and would miss a shorter one |
| A majority other than the one that accepted ends a step (`543e78b0`) | New, and eases nothing |

These were run on `2fca1d21`, with and without their fixes. All pass with them.

| Test | Without the fix |
| --- | --- |
| `test_stray_gradients.py` (`b366ed3a`) | All 14 cases fail. With only the reducer's part undone, DDP's four drawn cases do |
| The last two of `test_torchft.py` (`3f3afe19`) | All three deaths fail: two stall for a minute, and one outlasts the guard of 120 s. The test of the doubling fails only for want of the method that it mocks, but also fails if just the doubling is removed |
| `TestAJobOutlivesAFirstHostThatRestartsAsItsSiteIsSeated` (`04159e8e`) | All four cases fail, in five runs of five |

## A closed writer on another machine

The expected failure `TestAnUploadThatItsClosedWritersKernelDropsIsDeliveredOrReported`, in `talking_test.go`, now has a writer on another machine. An independent reader found that change right:
the local case is fixed, and is tested more strictly. `TestALineFromItsReaderCutsNoUploadThatAClosedProgramsKernelHolds` demands delivery, where the old test also took an error.

## All of a module's buffers or none

An independent reader went through `4a17e574`.

| Change | Verdict |
| --- | --- |
| `test_a_cache_keeps_to_its_key_through_drawn_returns` demands all of a module's buffers or none | The old form was wrong: it demanded a mix that the docs forbid. But the new one never required that module to take anything. It now also asserts that the module has its peer's buffers after the first loads |

## Idle members, and rules that were taken back

A reader who had written neither change went through these.

| Change | Verdict |
| --- | --- |
| [The members take steps while a site rejoins](bugs/rejoin-beside-idle-members.md) (`e8db20fc`) | The old test was wrong. The new one has the same limits and assertions |
| Three forms of a stage expect a stop, and two late writes are expected failures (`72adeae9`) | **The old test was right, and the new one is less strict.** It stands only because the rules that passed it caused worse bugs and were undone. The bugs are open again: [the stop](bugs/torn-check-stops-right-programs.md) and [the late write](bugs/write-after-the-block-stays.md) |

## Four easings, held to their promises again

| Commit | What now demands the promise |
| --- | --- |
| `72adeae9` | `test_aborts_change_no_bit_of_a_run` demands the same bits with aborts as without, for `stage`, `stage of a buffer`, `late decay` and `late once`. It lacked `stage beside a loader`, which is back. "A stage that holds nothing" differed only in what the undoing could see. Nothing happens now as an iterator is dropped |
| `1d621a8b`, `d0260548` | A `break` does not give the sites one model, and no longer passes for it. `test_without_it_no_site_saves_its_own_model_unawares` and `test_nor_does_one_run_it_or_read_its_parameters` demand an error with no mark, `test_a_loop_whose_end_cannot_be_seen_is_refused_before_it_begins` has the other ways of leaving, and `test_finish_ends_a_run_as_if_it_had_been_that_long` the one model |
| `14d734aa` | Four relays could pass or fail. They must now pass, in a test of their own. It took 47 to 80 s in ten runs on two crowded cores, so its limit is one for a hang, four minutes: promise 3 gives no speed. Twelve relays remain an expected failure |
