# Every bad outcome needs a cause

The simulator, chaos and the audit now match each abort, exclusion and loss of an elastic job to a fault that can explain it. They find that
fault in what was done to the machines and links, and never in what the job says it heard. We chose this because a judge that accepts "some fault happened"
accepts nearly anything: with "lose the job whenever a site is left out" planted, none of 1,350 seeds failed.

## The rules

| Outcome | Needs |
| --- | --- |
| a site is left out | a host of it lost its state; or one was stopped for half of `Patience`; or its relays failed, or its ways to half of the members |
| the job is lost | every member lost a host's state, or most lost their first hosts' |
| *requested*, *late* | that site's caller asked in that step; a deadline passed in that step |
| *regrouped* | the members changed during the step and a result was seen, or a broadcast's root was not a member |
| *too few sites* | fewer than `MinSites` members have no such trouble |

A fault counts only since the last decision, or since the site last took part, and for 8 s after it has ended (5 s on real processes). Chaos and the audit
see less than the simulator: they do not time a host's pause, and take any fault on a site's host, relay or link as a cause for that site.
Two planted bugs, `lost-job` and `false-silence`, show that the judges can fail.

## What they found

- **A site that closed the job could abort a step.** It had given its buffers back, so when the members changed it asked for an abort, as any host does that cannot run the step again.
- **Members that woke from a pause voted out the one that had run on.** They had heard nobody, and heard each other first. Silence now counts only while a delegate is in touch with a
  quorum. The same goes for its own hosts: a site whose only relay had died used to declare itself incomplete just as it came back.
- **A restarted host could call the job lost while it went on.** It had heard of the restarts before it heard of the decision that made them harmless. It now waits for `Patience`.
- **Seating a site aborted the open step** at a host whose cluster file lacked that site. The step now waits for the file.
- **A late site never found the job** if a spare replaced the only founder before the two had met (seed 46037). The simulator used to restart such a site, as an operator would.
  A site with no seat now asks a silent site's other hosts in turn, and believes only one that says it replaces the host that was sought: another job of the same name may run on the rest.
- **Members dropped the state under a site that was fetching it again** (seed 52747), because for a moment, while a host restarted, it had asked for none. They now keep it for 30 s after the last request.
- **A restarted first host called the job lost before it had heard its own site** (seed 55954). Only its neighbour knew of the change of members that made the restart harmless. A loss now waits for such hosts, for up to 30 s.
- **A relay that could not hear its site's lead got no plan** unless one came on its own lanes (seed 11153). A sibling that hears both now passes it on.
- A relay that loses power is not met again by its partner for 6 to 8 s, though it is back at once. That is how lanes are meant to work, and is left as it is.

A job is still lost in about one seed in ten. Those runs kill or close every remaining member, or most first hosts, in clusters of two to four sites.

## Where the judges were wrong

| Rule | What was wrong | Now |
| --- | --- | --- |
| no exclusion unless some fault has happened (seeds 64093 and 66174) | a caller's own abort of a replayed step puts its site behind, as documented | that abort is a cause, for that site alone |
| nobody is excluded from a step that counted its input | a site may replay a step that it once took part in, and fail at that | only for steps that are not replayed. A site's hosts must agree on those that are |
| the last members are never given up for silence (seed 39642) | a silent site was left out, and the one that remained closed the job at the same moment. The judge saw both changes as one | a member that hears of two changes at once is the last, if `MinSites` is 1 |
| a replay fails only by a change of members, or silence (seed 24533) | the only member lost a host, and then no change can be decided | also once no present member has the state: see "The last campaign" |

The rule for replayed steps was also stricter than its promise, which holds only while the site's first host lives. In seed 2057 that host committed, and lost power before its
neighbour heard. No protocol could do better, so the rule now has the promise's limit.

The new rules were wrong six times themselves, each time in calling a rightful outcome causeless. They took a fresh fetch as proof for a seat that dead processes still held;
kept that proof across two foundings; judged a loss by members that only the dead had heard of; missed a change that a broadcast's root heard of late; allowed 5 s where lanes take 8;
and overlooked a replaced host that had woken, been seated in its spare's place, and died (seed 16543).

## An independent check of these changes

It found eight of them looser than they needed to be. With all that follows, 9,000 seeds passed.

| Change | Now |
| --- | --- |
| any exclusion was excused by a change of members, or by another site's restart; and none was refused for there having been no fault at all | as before, but for a site that aborts its own replay |
| the last members could be given up for silence, if two changes were heard of at once | never |
| chaos excused every replayed step | a site's hosts must agree on it, unless its first host was killed |
| every fault of a relay or link counted for 8 s | 5 s; and 8 s only when a relay has lost power, which [the promises](../docs/promises.md) now say |
| the test of short pauses changed its sizes | it has both |
| a step counted as begun before a change that one host heard of late | only for *regrouped* |
| a replaced host's faults counted after any fetch | only once it holds the state as one of the site's team |
| `false-silence` strikes at step 1 of every 16, not 15 | at 15, [before the first fault](luck.md). Chaos takes any recent fault near a site as a cause, so it sees a false exclusion only in a calm spell |
| a site that had once aborted a replay was excused for ever | until it next takes part in a commit |

## Where the long campaigns stand

| Commit | Elastic seeds | `make chaos` | `exodus.json` at 1/50: worst step that loses a site; steps until a member |
| --- | --- | --- | --- |
| 968f282 | 1 of 100,000 failed: 46037 | passed, 928 faults | |
| 2717d94 | 15 of 100,000: 52747, and 14 in which a link's rate fell to between 4 and 40 kB/s | passed, 928 faults | 6.87 s; 2 |
| cc69cd8 | 6 of 40,000: 3864, 8038, 10002 and 12139 with such a rate; 11153, where one relay kept an old plan; and 18115, where a site took a minute to come back | | |
| c38c907 to 7b0b2da | 5 of 100,000: 55954, and four where the judge was wrong (24533, 39642, 43983, 60159). The first and 39642 are mended | passed, 928 faults | 7.34 s; 2 |
| f938a6a | 0 of 20,000 | 29 runs of 30 passed. In seed 2 a starved host committed nothing for 60 s, while the whole machine was overloaded; two later runs of it on quiet cores passed | |

The links whose rate fell carry at least 1 MB/s, and no run ended with a wrong result. We never found the cause of 18115, and no later seed has done the same.

## The last campaign

On b8377ba. Nothing gave a wrong sum. Two judges were wrong and were changed, and three things are **not mended**.

- **Chaos seed 1682 reported a wrong sum, and it was right.** With too few members a step stayed open, and a site was excluded from it, admitted again, and gave it a new input.
  The judge added up the old one. We worked out both sums, and all sites held that of the input whose call committed. The judge now takes the new input in just that case, and a test shows that the old one is still caught.
- **A replay fails once no member has the state** (seed 380498 and five more). In each the job was then rightly lost, so the judge now allows it, by the condition that allows the loss.
- **A host that a spare has replaced comes back,** which the promises forbid and the simulator does all the same. In seeds 458159, 639162 and 685440 a job that had been founded anew was
  called lost after such a host woke. In 66953 a job was founded anew while the spare was still in the old one. In 16826 and 601355 the spare was in turn replaced, and heard late of its exclusion, which looks like the judge's error.
  So 2 of the elastic seeds 1 to 100,000 fail, and the README's warning stays. A replaced host should be refused, and not trusted to stay out.
- **An idle link that is believed very slow starves plans** (ordinary seeds 204647, 226988, 448533, 482642 and 655820). In the two that we read, the controller's own link was believed to carry 12 to 17 kB/s,
  and with no work nothing probed it again. Its share for plans then seems to go to the same sites every time. Work would probe the link, and jobs do not need a plan.
- **Streams crawl through a starved relay** (chaos seed 1643). On a chain, a site's only live relay ran 5% of the time. Steps committed, but across one of its links only a dozen streams ended in 60 s, against 200 across the other.
  `make chaos`'s own 30 seeds passed, with 928 faults.
