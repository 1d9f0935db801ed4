# Bugs that the simulator found

`internal/lab/sim` was written when the core was an hour old and had no tests. No seed has produced a wrong byte, a
wrong sum or a split outcome. Every bug but one was of progress: a hang, a leak or waste. Seed numbers are those of the
day; a change to the system changes what a seed does, so most bugs have a scripted test as well.

| | Symptom | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| 1 | After a host restarted, a step hung for ever (seeds 81, 410) | Plain hosts do not talk across sites while a view forms. One sent its chunks for the *new* view, then heard of the restart, which cancelled every message to that host | A step's messages outlive the news; their view says whom they are for | `TestStepSurvivesLateNewsOfARestart` |
| 2 | Two sites with a working link never talked again (547) | A relay cut off from its own LAN still answered its lanes. Its partner had no reason to leave, and all it sent was dropped | A relay that hears nobody of its site for 1.5 s says that it is *secluded*, and partners move on. Its row is aged, so that the site's true row wins | `TestOnlyPartnerIsCutOffFromItsSite` |
| 3 | One stalled reader too many stopped every stream: 2 MiB did not arrive in 2 minutes, while the link carried 6 GB | With the receiver's pool full, refused chunks were sent again every 100 ms, and being the oldest they went first | The sender shelves them until the receiver says *resume*. Readers that are reading have a reserve | `TestStalledReadersFillEveryPool` |
| 4 | A site ignored the controller for good (413) | A faulty relay flipped a high bit of a plan's version | Once the plan held is no longer live, a lower version is taken | `TestDamagedPlanDoesNotLockTheControllerOut` |
| 5 | In an idle chain of 12 sites, the ends lost their path | A row waited up to 500 ms at each site, and expires at 3 s | An old row is passed on at once | `TestOnlyPathCrossesOtherSites` |
| 6 | A stream that nobody had dialled stayed half open (11256) | The reset that answers a stray accept is sent once, and was lost; the accept had been acknowledged | Refuse the accept, so that it comes again | `TestAbandonedDialLeavesNoHalfOpenStream` |
| 7 | A host could not be heard, though another relay reached it (306) | With the LAN broken between just the two, a relay went on writing to the host's dead connection | The connection ends after 4 s unacknowledged (Linux only); frames then go by a sibling | seeds |
| 8 | A host had no plan and a stale table (1062, 2532, 13278) | Its home relay could not reach the site's lead, so got no views, or led a site of one | Views pass on to any sibling that reports; a relay follows one lead; a host leaves an ill-informed home | `TestHomeRelayCannotReachTheLead` |
| 9 | With 64 hosts a site, thousands of chunks were sent twice in each step | Each host was last told of an idle lane with no senders, took its whole window, and overflowed its queue | An idle lane's window is shared among all hosts. Resends fell from 5,567 to 11 in a 3 GB step of 3 sites, and from 33,586 to 393 for 4,000 streams. Sync time did not change | [scale-simulated.md](scale-simulated.md) |
| 10 | A lane on a 4 MB/s link sent 78 kB/s for good, all of it control frames (62284) | The receiver's clock jumped 67 ms, less than the round trip, while the lane was slow. That looked like a queue; the lane settled under it, and took itself to be yielding to other lanes, so never doubted it | The routine check, every 10 s, may raise the floor if the queue is long and does not fall | that seed, on `247efd0`; 84 scripted jumps did not reproduce it |
| 11 | A host that reached one relay of three got nothing (63797) | A relay without the host always passed its frames to the same sibling, which lacked it too | It scatters them over its siblings | `TestHostReachesOneRelayOfThree` |
| 12 | A site got gossip but no plans (35467) | Two of its relays could not hear each other, so both led, and plans arrived at the wrong one | A relay that hears both carries the rival's gossip and plans to the true lead | that seed, on `e9a5f95` |
| 13 | Both lanes of a trunk stayed under 9 kB/s on a healthy link (5490) | A probe filled a trunk that carried only gossip. Since `09e32e6` it was then bounded by three times that trickle, and so were its probes | The bound is never below what one lane found (`ca478ce`) | `TestATrickleDoesNotBoundATrunkBelowWhatOneLaneFound` (since removed) |
| 14 | An abort named an innocent site (22814) | A host that had missed more than six different aborts was told the first one's reason for the middle ones | It is told that it fell too far behind, and its own site is named (`a26d0bf`) | `TestAHostFarBehindIsToldNoOtherStepsFault` |
| 15 | A site never learnt of a path through a third (59412) | Gossip came to a relay that could not reach the lead. It passed it to a sibling, and nothing was passed twice | Gossip and plans go on until they reach a lead (`ee93629`) | `TestGossipArrivesAtARelayThatCannotReachTheLead` |
| 16 | One host never heard another, and streams between them hung (83555) | Their link led only to a secluded relay. Acknowledgements are sent once, by the shortest path, and all took it | A link that the far site says is down is used only if there is no other way (`54dde59`) | `TestALinkLeadsOnlyToARelayThatIsCutOffFromItsSite` |
| 17 | A lane stayed at 4 kB/s (26628) | Before it had measured anything it adopted a damaged figure. With no better past it did not count as slumped, so it was not probed | A capacity under 1 kB/s is not adopted (`49db0ec`). One damaged to a few kB/s still would be | `TestALaneAdoptsNoCapacityThatNoneCouldHaveMeasured` (since removed) |
| 18 | A lane was up, but its queue did not move for over a minute (4710) | A damaged figure capped it at 4 bytes a second for a moment. What it sent then put its pace minutes ahead | A bound below a lane's least rate is no cap (`d2fcc09`) | `TestADamagedCapacityDoesNotCapALane` (since removed) |

Bugs 3 and 5 came from scripts, written on a suspicion from reading the code: random runs were too small to fill a
192 MB pool, and have at most 6 sites. Half the seeds now shrink the pools, down to one byte.

For bug 2, refusing lanes while secluded would have been simpler. But the last relay alive in a site with no hosts
looks just the same from within, and it must go on forwarding.

Seeds 200,001 to 220,000 ran on 5756d9c, after the later changes to lanes and scheduling, with no violation.

## The long campaign

With bugs 1 to 12 fixed, seeds 1 to 100,000 ran with **no violation**: 222 hours of virtual time, 833,518 faults (a
partition counts each link that it cuts), 1,069,575 committed steps, 40,010 fetches after a restart, and 250,028 streams
that delivered 35 GB. 958 jobs were lost, each visibly at every host and after most of its delegates had restarted. A seed
took 40 ms of CPU. The two attempts before it were stopped for bugs 10 and 11, and for bug 12.

**That did not show that none was left.** A change to timing draws every run afresh, and the [last two checks](final-check.md#the-third-check)
found bugs 13 to 18. With those fixed, seeds 1 to 100,000 ran on the last fix, `c0a26dd`, with **no violation**: 833,800 faults, 1,071,418 committed steps and 250,028 streams.

## A link too slow to work

At 30 kB/s, 200 kB did not arrive in two minutes, which breaks promise 3. The first guess, that gossip took the
whole link, was only a part. The lane had a least rate above the link's; its smallest burst and its probes overflowed the
queue and lost its pings, so it kept going down and giving back half-sent chunks; and a chunk took longer to send than its
timeout. All of these now scale with the capacity. `TestVerySlowLinksStillAdvance` goes down to 10 kB/s; nothing slower has been tried.
A fourth cause hid behind a doubled time limit: see [eased-tests.md](eased-tests.md).

## Two ways for a lane to be up and useless

- **A relay that kept stalling never found its link cut** (69198, 89502). A sender whose timer was late blamed the silence on
  itself, every time. On a machine stopped for 0.95 of the time the lane stayed up for good, and the
  controller's plans went into it. Only four stalls in a row are now excused.
- **Tries of the MTU took a whole lane** (3664). A packet of 1,472 bytes was found lost after the lane had shrunk to a smaller size.
  Only one as large could end that doubt, so the lane tried its own size every 25 ms for ever. That is 55 kB/s, and with control
  frames it left no room for chunks on a lane that believed in 80. The loss of a packet above the present size is now ignored.

## A lane that fell too low to claim its share

With no fault at all, a step aborted because one site could not be heard (73693 on `31c63eb`). Four CUBIC flows filled a
1 MB/s link. The lane gave way in each burst, each burst ended before it could judge the queue to be a rival's, and the
next began the attempt again from a lower rate: 994, 242, 52, and at last 4 kB/s. An attempt that began under 120 kB/s, the
least at which a lane can pulse, could never end in a claim, and probes into a full queue found less than that. Now a lane
that has fallen so low keeps its attempt across a pause, and claims 240 kB/s if the overflow goes on however little it
sends. `TestDoesNotStayFallenBesideRivals` went from 0.00 of the link to 0.07. That is enough to be heard, and far
from half: beside CUBIC on a link of 1 MB/s and 4 ms, a lane still gets 0.04 to 0.07.

Elastic seed 46154 had that cause and a second: a state of 120 bytes did not cross a link in 50 s. Beside four BBR flows the
lane lost 40% of its packets, so each control frame went five or six times, and the members' notices to the absent site
used up the lane's share. Control frames now get only a chunk's parity once they are running a shared lane into debt
(`TestControlFramesLeaveRoomOnACrowdedLossyLink`: no chunks before). Doing so on every lane that overflows broke
`TestVerySlowLinksStillAdvance` at 10 kB/s. **Control frames still go first without limit**, so enough of them can keep chunks off a lane.

## Mistakes in the simulator itself

- **The judge was wrong once** (5818). A job's past ends with the last host that took part in it. The judge took "took
  part" to mean "was running at the time", and blamed a process that had started but never entered a view. It now goes
  by who voted.
- A job of one host commits in no time, and did so without end when woken before its target was set.

In succession seed 5020960 the judge took the founding that it saw last for the later one. A founder was cut off with its relay's last answer on the way, and its spare ended that run and founded another.
The answer came 4 s later, so the founder entered the earlier run, and was told in the same instant that it had lost. The judge now excuses a replaced process that started before the other founding, and fails on any commit in its run.

## Three seeds that pass only by luck

They failed on 79366a2, among thousands beyond those that CI runs. They pass now, but no fix was aimed at them.

- `TestSuccessionSeeds` 3357 is [a known issue](bugs/late-mark-stops-a-successor.md).
- `TestSuccessionSeeds` 4159 ran out of time in two known waits. The job was lost 38 s into the minute that it is allowed. Its founders [waited for a crashed host](bugs/founder-waits-for-a-crashed-host.md),
  and then [for a dead relay](bugs/elastic-job-waits-for-relays.md). They named each, but the simulated operator takes 10 s over each, and the minute ended before the second.
- `TestElasticSeeds` 8503 left a healthy site out 9 s after the last fault, with a patience of 600 ms. Its only way to most members was through a site that had lost half of what it sent.
  Those lanes were still at 30 kB/s, against 2.5 MB/s the other way, and news by them was 800 ms old. So the cause seems to be a rate that recovers slowly, where the judge allows 5 s. [It has since been traced.](bugs/healthy-site-is-left-out.md)

## What it does not cover

- The shells are imitated, not run: TLS and the LAN's TCP. The search for a partner was too, until it became package
  `partner`, which both now run. Bug 7's fix is partly in a shell, so the simulator tests its own copy of that part.
  TCP lanes are stood for by an ideal lane.
- Work takes no time, so nothing is ever late for want of a processor.
- Clocks jump only forward, as a monotonic clock does. A restart may set one back.
- Links carry 1 to 4 MB/s, and a tenth of that in a storm. Only a script goes slower: see below.
- Relays drain and return, but the cluster file does not change.

## Planted bugs

`TestPlantedBugsAreCaught` runs the ordinary seeds with each, and checks that one fails for the right reason.

| Bug | Caught as |
| --- | --- |
| `double-add`, `stale-chunk` | a committed result is wrong |
| `lost-chunk` | the bytes read are not those written |
| `relay-bit-flip` | endpoints rejected frames that no fault altered; the data stays right |
| `unchecked-bit-flip` | wrong bytes, or a wrong result |
| `no-quorum` | a step committed though a host did not hold its results |
| `wrong-tree` | a step aborted with no cause |

## Open: a site that is left out beside a tenant

Elastic seed 7006673, one of 9,000 at `cea67a88`, fails with "left out with no cause". All three other sites had really not heard that one for its `Patience` of 600 ms.
Its only link had a tenant's flow and outages of 40 ms, and it was already silent before any view changed. The judge knows no such cause. No answer was wrong.
We did not find why the link starved it, nor whether the old agreement did the same. Any change to the bytes sent redraws the seed, so it may pass now by luck.
