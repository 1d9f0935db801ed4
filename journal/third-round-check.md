# The promises, checked again after the fixes

An independent check held real processes under faults to the 69 promises that the brief and the documents made at 3e9c037. It ran on six commits, up to 34559bf, while fixes were still landing,
on a busy machine. Its judge excuses silence while the cores are full.

| What ran | Faults | Commits | Result |
| --- | --- | --- | --- |
| its own clusters: 11 runs, over UDP, TCP and blocked UDP, with all 30 kinds of bout | 762 | 27,263 | one hang |
| `make audit`, seed 52101 | 96 | 2,869 | 20 rules of 21 kept: a rank's timeout blamed its own site |
| `make chaos`, 30 seeds | 928 | 21,749 | all kept |
| scripts from the documents | | | two runs of one name merged; a stall was not named |

Four more runs were void, three of them for want of cores. After the last fixes `make audit` ran again, on seed 61207, and kept all 21 rules under 96 faults.

| Verdict | Promises |
| --- | --- |
| **broken** | [two runs that merged](bugs/runs-merge-through-a-spare.md), since mended in part: P5, P16, P35, P36. [The hang](bugs/one-of-two-waits-for-an-idle-host.md): P30, P41, P42. The wrong blame, since mended: P22. [The stall](bugs/stall-hidden-by-another-job.md): P60 |
| held | P1 to P4, P7 to P10, P12, P15, P20, P21, P23 to P28, P33, P38 to P40, P47, P54 |
| held, in the part that was tried | P6, P11, P14, P17 to P19, P29, P31, P32, P37, P43, P44, P46, P48, P50, P55, P57, P59, P61, P62, P64 |
| not checked | P13, P34, P45, P49, P51 to P53, P56, P58, P63, P65 to P69 |

"Held" speaks only of these runs. The README's known issues break more, P2 and P3 among them.

Of the 116 reproductions of the bugs that were known at 3e9c037, 113 passed on 94ae9d4, and one more once its set-up allowed for revocations being passed on. One [has been fixed since](bugs/upgrade-ends-the-run.md), and `allocator_deadlock` needs a GPU, which could not be had.

## At the user's shape

`make racks` has six sites of 40 relays, at 1/200 of the rate. On 3e9c037 it hung once a rack lost its network. With the fixes, in one run, all 25 steps were right, and the host's old process was told that it had been replaced.

## Attempts to break the fixes

Independent attempts broke the first form of most of the large fixes: fencing, founding, scouts, retries under PyTorch, resuming an elastic run, and the end of an agent. What they found is in [each bug's file](bugs), or is a known issue.
Many small fixes were then only read. Most of those on PyTorch, paths and operating have been attacked since, which found 21 more bugs.

## The second time

The same check, after relays had become witnesses and agents had learnt to hand their ranks over. Each lab had three cores of its own, and no run was void.
It ran on 982b182, and two of its runs on e5346a3. **Later commits have not had a full run.**

| What ran | Faults | Commits | Result |
| --- | --- | --- | --- |
| its own clusters: seeds 72001 to 72008, over UDP and TCP, with all 30 kinds of bout | 593 | 26,730 | all kept |
| two more, in which hosts restart while relays restart or drain | 93 | 4,038 | all kept |
| `make audit`, seed 72101 | 96 | 2,636 | all 21 rules kept |
| `make chaos`, 30 seeds | 928 | 19,200 | all kept |
| scripts from the documents | | | eight bugs; none a wrong sum |

| Verdict | Promises |
| --- | --- |
| **broken** | [A tunnel lost an upload](bugs/tunnel-drops-what-was-closed.md), since mended: P7, P14. A sole member's successor hung, since mended: P5, P41. [Four waits of elastic jobs](bugs/elastic-job-waits-for-relays.md): P3, P30, P41, P42. [A needless loss](bugs/half-is-lost-needlessly.md): P5, P7, P42. [An agent's restart](bugs/elastic-ranks-end-with-their-agent.md): P58 |
| held | P1, P2, P4, P8 to P10, P15, P16, P20 to P28, P33, P35, P36, P38 to P40, P47, P54 |
| held, in the part that was tried | P6, P11, P12, P17 to P19, P29, P31, P32, P37, P43 to P46, P48, P50 to P52, P55, P57, P59 to P61, P64, P65, P67 to P69 |
| not checked | P13, P34, P49, P53, P56, P62, P63, P66 |

The four waits and the loss are new: they are what it cost to take timers out of an elastic job's safety.

On fc3a294, 113 of the 116 reproductions passed. `revoked_connections` still fails in its set-up, and `allocator_deadlock` still lacks a GPU.
`torchrun_restart_never_meets` could not tell on a busy machine, and passed when it was run again alone.
An independent trial of elastic training did not pass: one of its four drawn runs lost a rank with no traceback after a pause, which is unexplained and has no test.
The long campaigns of 100,000 seeds and 2,000 loops have not been run.

## The third time

Independent testers read the code for ways to break it, and showed each find on unchanged programs, with a control. Three began on b0a0887, and others then attacked the fixes.
The machine was overloaded throughout, so their verdicts on time are weak. [Each bug's file](bugs) says who found it.

| Part | Finds | Of those, a wrong answer or a silent loss |
| --- | --- | --- |
| the core | 9 | [a stale state](bugs/state-dated-wrongly.md), [a stream that was never accepted](bugs/shutdown-hides-a-loss.md) |
| the clients | 10 | [scrambled gradients](bugs/elastic-scrambles-gradients.md), twice; [another rank's buffers](bugs/buffers-of-another-part.md); [the wrong epoch](bugs/older-state-ends-an-epoch-twice.md) |
| the operator's tools | 11 | [a revoked key that still worked](bugs/forgotten-key-is-not-revoked.md) |
| the fixes to jobs | 9 | the stale state, by another way |
| the fixes to PyTorch | 9 | two wrong sums, [after a signal](bugs/one-rank-begins-again.md) and [in a retry](bugs/retries-that-are-refused.md) |
| the fixes to agents, tunnels and keys | 7 | none |

On b0a0887 the core's tester held 11 runs (894 faults, 36,512 commits), the audit and scripts of its own to the 69 promises, and found 20 broken, by those finds or by known issues.
The audit's seed 83201 showed that [a killed agent was waited for](bugs/killed-agent-is-waited-for.md).

Another check ran on 8f07af8, with most of the fixes.

| What ran | Faults | Commits | Result |
| --- | --- | --- | --- |
| its own clusters of 2 to 4 sites: 8 seeds from 94013, with all 30 kinds of bout | 396 | 27,891 | all kept; 8 more runs were void for want of cores |
| `make chaos`, 15 runs from seed 94201 | 328 | 7,095 | 11 clean, and counted here; 4 failed under overload |
| `make audit` | | | never ran whole |
| the 116 reproductions | | | 111 passed, and 3 more when run again: two of seed 1643, which hung at a load of 330, and one whose control on Gloo had failed |

It called P3, P5, P7, P9, P32, P41, P42 and P48 broken, by the README's known issues; 16 held, 36 held in part, and 9 were not checked.
On e1b00dc five more runs kept every rule (375 faults, 11,446 commits), three of them void seeds and two rings of five sites, and so did the four chaos seeds that had failed.
Two audits were cut short for time, with no rule broken after 93 and 71 faults; one was seed 83201. Two more were void, as their ranks started too slowly.
`revoked_connections` passes as an adapted copy, and `allocator_deadlock` [on a GPU](bugs/nccl-from-three-threads.md). There the README's script and its elastic form reached the same loss as on CPUs, to six places.

A last tester attacked the fixes of e1b00dc, and found six bugs. [Two were wrong sums](bugs/signal-beside-a-model-on-a-part.md), and are now errors. **The other four end a run with an error, and have neither a fix nor a test:**

- A signal in DDP's first iteration, before one rank's `backward()`, loses the job as out of phase. Probably only the other ranks reorder their buckets.
- Rank 0 validates alone, with BatchNorm and accumulation, and times out there after two iterations in a row. The broadcasts then mismatch.
- With two groups, a signal that ends a stall which has already timed out leaves the ranks one abort apart, since that abort does not carry the reason to go back. So does `settle()` on the world between two passes of a model on a second group.
- Two sites, and an outage of 13 s that begins 1.2 to 1.8 s after an agent's SIGTERM, with a timeout of 32 s. The old agent leaves after a quarter of that, and its will carries no reason, so the pause shows as an abort. Three sites are spared. [It has since been fixed.](bugs/pause-shows-as-an-abort.md)

The first three have since been fixed: [the buckets](bugs/buckets-reordered-at-some-ranks.md), and [the aborts](bugs/ranks-one-abort-apart.md).

The fixes to lanes and paths were only read, and those after e1b00dc have not been attacked. [An independent reader](limits.md) refuted or narrowed seven of the arguments that no fix is possible.

## The last time

Three independent testers began on 79366a2, and nine more attacked the fixes. The machine was busy, so verdicts on time and on the causes of aborts are weak.

| Part | Finds | Of those, a wrong answer or a silent loss |
| --- | --- | --- |
| the core | 4 | [a replaced process that committed](bugs/relays-forget-a-successor.md), in two ways |
| the clients | 8 | [sums of two iterations](bugs/signal-where-no-model-spans-the-world.md), twice; [compiled autograd](bugs/compiled-autograd-never-commits.md); [an older checkpoint](bugs/older-checkpoint-under-ddps-broadcast.md); [a learning rate](bugs/optimizers-groups-are-replaced.md) |
| the operator's tools | 4 | two uploads that a forwarder dropped, with exit 0 |
| the fixes to jobs | 10 | [old processes that went on](bugs/old-processes-wake-together.md), in five ways; a stale state; two jobs lost by a fix, which was undone |
| the fixes to PyTorch | 10 | seven wrong sums, five of them caused by a fix; an older checkpoint |
| the fixes to elastic training | 3 | the wrong batches, twice; a learning rate, by a fix |
| the fixes to agents, tunnels and keys | 7 | [an upload from another machine](bugs/remote-upload-is-cut.md), three times |
| the fixes to lanes and paths | 3 | none |

CI found three more, in tests that failed only now and then. So the testers never ran dry, and **the last fixes of each part have not been attacked.** The rules for signals under PyTorch broke under every attack.

| What ran | On | Faults | Commits | Result |
| --- | --- | --- | --- | --- |
| the check's own clusters: 6 seeds from 106001, and 4 of chaos | 79366a2 | 644 | 22,404 | all kept |
| the same: 10 seeds from 107001, with all 30 kinds of bout | 1de7b45 to 44230fb | 786 | 32,948 | all kept |
| `make chaos`, 8 seeds from 107201 | d206dcc to 34219b9 | 241 | 6,857 | all kept |
| `make audit`, seed 107101 | 7028405 | 96 | 2,832 | all 21 rules kept. An earlier start was void: at a load of 180 its PyTorch ranks took a minute to join |
| a trial of elastic training: 57 runs of scripts written from the documents | 2de6540 | 380 | | every model right, and no hang. Two runs went back to a checkpoint when two sites of three were killed together |
| the 116 reproductions | 44230fb, 56a391d | | | 113 passed. `revoked_connections` passes as an adapted copy, `torchrun_restart_never_meets` could not tell and passed alone, and `allocator_deadlock` had no GPU |

| Verdict | Promises |
| --- | --- |
| **broken**, by [the known issues](../README.md#known-issues) | P2, P3, P5 to P7, P9, P25, P30, P32, P35, P41 to P43, P45, P47 to P51, P57 |
| held | P1, P8, P15, P16, P20 to P23, P26, P28, P33, P36 to P40, P59 |
| held, in the part that was tried | P4, P10 to P14, P17 to P19, P24, P27, P29, P31, P44, P46, P52, P54 to P56, P58, P60, P61, P63 to P65, P67 to P69 |
| not checked | P34, P53, P62, P66 |

**No long campaign has passed.** Of 100,000 ordinary seeds on 318aba5, four failed: two by [a rule that was then undone](bugs/relays-forget-a-successor.md), and two by [a known issue](bugs/late-mark-stops-a-successor.md).
Of 50,000 elastic seeds on three commits, six failed: [three on 79366a2](bugs-simulator.md#three-seeds-that-pass-only-by-luck), one more there that has been mended, and two by [a known issue](bugs/sole-member-loses-every-relay.md).
None showed a wrong sum or a split outcome. A few hundred drawn loops ran, of the 2,000.
