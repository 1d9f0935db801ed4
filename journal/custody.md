# Custody: who has an elastic job's state

**Decision.** Each host reports one fact: that it can serve its part after the last commit. One pure function (`host/custody`) judges the table of those reports: fetch, wait, or lost.
An heir puts its first view on record before it ends the old run, so another can follow it.

## The problem

Seven predicates (`mayHold`, `mayKeep`, `mendable`, `inReserve`, `spared`, `survivesWith`, `needsRevival`) each inferred from flags and timers whether the state survived. They counted different hosts, and none counted the hosts that a fetch would ask.
Five bugs lay in the gaps, and two more in a revival's ending one run before it began the next. Each had a test that was expected to fail.

## What each change gains alone

| Change | Bugs | Cost |
| --- | --- | --- |
| One table, from which a fetch also takes its sources | [short outage](bugs/short-outage-loses-a-caught-up-site.md), [heir loses a host](bugs/heir-loses-a-host.md) | About ten bytes in a notice |
| A report with no seat lasts 30 s | [wait for a dead host](bugs/caught-up-site-waits-for-a-dead-host.md) | A longer pause of the only holder lost the job, [until only time in reach counted](bugs/paused-holder-is-given-up.md) |
| A host keeps what it has just fetched | [host is not counted](bugs/caught-up-host-is-not-counted.md) | One more copy of its part, until the next commit or its seat |
| A site with no seat asks relays whether the members have ended | [close in an outage](bugs/close-in-an-outage-strands-a-site.md) | A question every 2 s while it hears no member |
| The heir stores, then ends | [two heirs](bugs/two-heirs-revive-one-job.md), and half of [left-out site](bugs/left-out-site-gives-up-its-state.md) | One more wide-area round trip in a revival |

The changes were made together. This table is by each bug's cause, and was not found by taking changes out.

`donors` and `mustAbdicate` are what is left of `spared` and `needsRevival`. They are policy, and ask the one verdict. The code did not shrink, as had been hoped: filling the table takes as much as the predicates did,
since a report must still be dated, and a silent site's guessed from the record. With the tally and `KeepPlace`, `internal/host` has about 400 lines more.

## Options

- **Has the caller loaded the state?** The plan was to have it confirm that. But a host that has yet to confirm is just the one in the bug. Keeping the fetched bytes needs no word from the caller, and cannot give a wrong date.
- **An end that names its heir** was the plan too, and was dropped on paper. It changes stored and signed bytes, and a later heir would still need the first one's panel, to read its notes. A stored first view has that, and names the heir too.
  So the order is claim, fence, store, end. A site whose run has ended takes up any stored view of its job (`followHeir`), and the ordinary revival does the rest.
- **Waiting or abdicating** while a site catches up. A first host that leaves now abdicates. One that stays still waits, so that a loss is the same at all sites.

`revival.pml` has the new order. It holds for two heirs and three relays (0.5 million states), with four relays and a lost disk (29 million), and for three heirs whose questions arrive at once (34 million). The last two need `-states`.
Seven planted bugs fail. The old order fails the new assertion, that some run is left to follow. The table itself has no model: its function is checked against a look at every group.

## What went wrong

- The 30 s at first counted time in which the first host was itself cut off, so it gave up on its own hosts. It now counts only while relays answer.
- An heir's draft changed if a replaced first host woke and aborted a step, and it then forfeited to its own earlier attempt. The draft is fixed once relays may have it.
- Others may find an heir's stored view before it has confirmed its ends, and tell it of its own seat. It must not take that (`disclaim`, and `follow`).
- Redrawn seeds showed two older faults. `seek` told hosts of a fence without saying that it was a revival's, so they stopped as replaced. An heir waited for ever for a first host that a spare had replaced.
- `TestRevivalSeeds` 1253 failed once on the way, with no wrong answer. One returning site gave up its replay, the members kept a newer state, and another returning site was excluded for that. The judge knows of no such cause. It was left.
- Of 1,350 elastic seeds, 55 lost the job before, and 57 to 66 in five runs since. The judge found a cause for each, and any change redraws the seeds, but the rise was not traced. Of 45 revival seeds, 12 lost it before, and 6 to 9 since.

## A silent site keeps its place

`KeepPlace` has the members owe a silent site their results, as a grace does. It is each site's own wish, and no setting that all must share.
It is off in Go and NumPy, where a step that commits without the caller's input would be new, and where an exclusion needs no launch. `Elastic` sets it. DiLoCo catches exclusions itself, and does not.
In 45 drawn silences of 2 to 20 s no host was excluded, or fetched the state (`TestSilenceSeeds`). The members cannot tell a dead site from a silent one, so they copy results for 30 s after either. That cost was not measured. Chaos does not draw it.

## A first host of 1,400

It had a Tick, which walks every host, for each notice. Notices now go into `commit.Tally`, and a Tick follows only if that is news for the site. A list of hosts that is one run is no longer copied as it is read.
`BenchmarkFirstHost`, three runs each on two cores of a busy machine; those of the final code came later than the old code's. It times the protocol alone, with no sealing or sockets.

| Hosts | At rest, of a core: before | after | For a step: before | after |
| --- | --- | --- | --- | --- |
| 64 | 0.9 to 1.3% | 0.3 to 0.5% | 6 to 7 ms | 2 to 3 ms |
| 256 | 6 to 10% | 1.2 to 1.9% | 38 to 57 ms | 7 to 12 ms |
| 1,400 | 208 to 215% | 5.3 to 8.3% | 1.2 to 1.4 s | 33 to 45 ms |

With no Tick at all for such notices it took 3 to 7%, but a site's own notices came less evenly. `TestAJobIsRevivedFromAHostThatHasVotedWhoseFirstHostStaysAway` then failed in seven worlds of twelve.
It needs a process to be heard within half a second of its start, and fails in three of twelve both before and after all this.

## Losing several sites at once

The first to use up the patience was left out alone. That threw away [the trial](trials.md), and the next view began the sum a third time. A view now waits for those that fell silent with it.

`TestElasticScenario` in the simulator, one run each: twenty sites of `thirty-two.json` (all but the fourth, sixth and eighth of each eight), two rings, 3 s between steps, `-shrink 50 -relays 1 -hosts 1 -shrunk 0.85`.
The faults come 0.8 s into a step of 4.24 s, and last 8 s.

| Lost | The last sum begins at | That step | The steps until they are back, or four more |
| --- | --- | --- | --- |
| four killed, before the change | 2.75 s | 11.45 s | up to 5.12 s |
| the same, after | 1.75 s | 10.82 s | up to 4.67 s |
| four others cut off | 1.78 s | 6.39 s | up to 5.09 s |
| the first three killed | 1.90 s | 6.49 s | 5.47 s, then up to 5.09 s |

So a loss costs 2.15 to 2.25 s, and **the limit of 2 s is missed**. Of that, 0.8 s is work from before the fault, and 0.75 s the silence after which a trial begins. A later fault costs more.
The first two rows lose sites that others' links pass through, and the floor of what is left is 8.16 s for that step and the next, though the next took 4.60 s. Why that step is slow was not traced.
A return costs a step up to 0.85 s, within the limit of 1 s; the step of 5.47 s came before any site had its state. In two runs one site was not yet a member when the run ended. Real processes have not run any of this.
