# An independent check of the second round

Someone who wrote none of the code listed what Braid promises, extended [the audit](../e2e/audit/README.md) to the new promises,
read the new code for wrong answers, and judged the changes to fault tests. That found four bugs. Two gave a wrong result in silence, and
three lay where two features meet that were each tested alone. All four are fixed, each with a test that failed before.

## The promises

The audit's README lists each with its rule, or with the test that has it instead.

| Promise | Judged from a record of real clients |
| --- | --- |
| Streams are exact or fail at both ends, through Go and `braid forward` | yes |
| A step commits everywhere with the same bits, or nowhere; an abort has a cause and leaves the inputs | yes |
| Whatever has a path advances, with or without the controller, beside other tenants | yes |
| `lossless` is exact, and `int8` and `int4` keep their bounds | yes, in f32, at 32 places of each rounded result |
| An average is over the members' weights | yes |
| The check of the sum raises no false alarm | yes |
| An elastic job has one membership, goes on without a site, and takes it back with the right state | yes, from NumPy |
| PyTorch's backend and `Sync`: one outcome, undo, doubt, and the right exceptions | yes, for DDP and all-reduce |
| The check of the sum sees damage; error feedback; range and overflow; spares; HSDP; PyTorch's other calls | no: other tests |
| Sites, hosts and relays are added, removed and upgraded under load | no: `e2e/lab` |

## What was found

1. **Error feedback gave a wrong average after an elastic job's members changed.** A residual is in units of the weights, in
   their lowest terms. When a site of weight 999 left two of 1000, each residual counted a thousand times, and an average of
   values within 1 committed 7.8 off, where the bound is 0.024. Every site had the same bits, and the check of the sum takes a residual for a term, so nothing
   noticed. No campaign draws a lossy codec with feedback in an elastic job. Residuals are now dropped when the members change.
2. **Aborting a replayed step had no effect.** It committed, while a caller that did not look at the outcome applied nothing, as when
   a Python `with` block raises. That site's state then differed for ever. A Go caller that never called `Commit` waited for ever in `Begin`.
   The site is now behind again, and asks for a state that includes the step. Our first fix answered *excluded*. We dropped it, because a
   site can replay a step in which it took part, and *excluded* promises that it did not.
3. **Python's `abort()` was in doubt after 10 s, whatever the job's timeout.** The audit found this, on seed 139062, when a rank aborted while
   another site's agent was restarting. Only an exception that leaves a `with` block is still hurried.
4. **A rank that was in doubt while catching up died of an `AgentError`.** Its agent reported the step's operations as failed, and then replayed and committed it.
   The site is now excluded, and starts again.

Reading found nothing wrong in the codecs' arithmetic, the workers and their leases, loans, the lanes' parity and bundles, the frames'
records, the re-routing of results, or the elastic job's Paxos. The assembly kernels were not read.

## What ran

All on a machine of 32 cores with a load of 35 to 165.

Each of these audits had 93 faults, BBR and CUBIC tenants on two links, and UDP lanes.

| Seed | Build | Steps committed | Of them elastic | Streams | Verdict |
| --- | --- | --- | --- | --- | --- |
| 139062 | before the fixes | 3,536 | 2,337 | 24,254 | `right_exceptions` broken once: bug 3 |
| 379560 | with three fixes | 3,453 | 2,279 | 23,854 | all 20 rules kept, and 27 of 27 forged records caught |
| 188002 | `d33a103`, with all four | 2,695 | 1,753 | 19,515 | the same |

The simulator passed 1,350 seeds of each kind, and chaos passed seeds 21 to 30: 304 faults and 5,650 steps.

The audit did **not** catch the planted bug `excluded-input` in its first try, on seed 925606, and the option was removed. A second reader
restored it, and traced the bug's branch. It strikes only at a host that has voted when another site goes, so kills at drawn moments set it off by chance:

| Episode | Seeds | Kills | Set it off | Then committed | Judged wrong |
| --- | --- | --- | --- | --- | --- |
| Ranks killed at drawn moments | 28695, 925606, 1, 2 | 12 | 10 | 9 | 9 |
| Ranks killed after the others have voted | 202816, 925606 | 6 | 6 | 6 | 6 |

So the rules see the bug, under each codec, and the episode was at fault. The first try had no trace, and a seed does not fix the timing. But two of its three jobs
aborted a step, and the third was `lossless`, whose sums are judged by their hash. Every audit now has both episodes, and the planted run uses the second.
One more episode changes what each seed draws. Seed 345859 had it, on `ec6f0d5`: 96 faults, 2,724 steps and 19,962 streams kept all 20 rules, and 27 of 27 forged records were caught.

The audit accepts any exclusion of a site, and any elastic abort that says *regrouped*, *too few sites* or *past the timeout*, without asking which fault explains it.

An earlier audit, seed 535160, broke `progress`, and slow imports of PyTorch were blamed. Its record bears that out. The eight relaunched ranks
reached their first line 33 to 55 s into the 60, and the last left 5 s for a start that had taken 10 s earlier in the run. Meanwhile the other two jobs
committed 80 and 90 steps. So that run shows no hang, and does not show that this world would have started. The limit is unchanged.

## The changed fault tests

| Change | Verdict |
| --- | --- |
| `double-add` and `unchecked-bit-flip` switch the check of the sum off; `stale-chunk` swaps a whole chunk | Sound. The check would otherwise abort the step before the judge saw a wrong result. Five new bugs demand that it does |
| A quarter of the simulator's jobs are lossy, and judged by a bound | **Looser**: as many seeds drew fewer exact jobs. It now runs 1,350 seeds for 1,000. The share is 27%, so that is as many exact jobs as 990 drew |
| About a third of chaos's three jobs are lossy | **Looser** likewise, though a fourth, elastic job is exact. `make chaos` now runs 30 seeds for 20, with the same least totals of steps and faults |
| Drawn programs and `torch_ranks.py` | Stricter: each seed draws its old program and a second, and each layout has as many seeds. One check that `send` is refused no longer applies |
| `run_ranks` and its limit | Stricter: 120 s is now for all ranks and several cases, where it was for each |
| `TestAHostThatIsShortOfCPUHasItsJobSendRaw` waits 5 s for 3 | Its thresholds never changed. The wait was **looser** for no need: it passes at 3 s, which is restored |
| The Prometheus test exempts `braid_diagnosis` | Sound. The same test later kills a relay and queries Prometheus for it |
| `TestBacksOffForAnotherTenant` is told to take only what is spare | Sound. The default became half on purpose, and `share_test.go` holds it to that |
| `proof_test.go` and `TestADamagedCapacityDoesNotCapALane` are gone | Sound. `trunk_test.go` has the first's cases, and a lane's cap now comes only from the operator |
| All else in the simulator, chaos, `e2e` and the commit tests | No limit, wait, seed or rule was eased |

With `int4` and four or more sites, the simulator's bound is larger than one site's input, so it would miss a lost term there. It
still demands the same bits everywhere. `make sim` keeps its 100,000 seeds of each kind.

## After the last fixes

On 4d71315, run by an independent check: the audit (seed 969422; 96 faults, 2,718 steps, 19,288 streams, UDP lanes) kept all 20 rules. Chaos passed seeds 1 to 30,
and the simulator 100,130 ordinary seeds. Of 100,130 elastic seeds **three fail**, none with a wrong answer. In 64093 and 66174 a site is excluded at 1.2 s though nothing has failed,
and in 89095 a returning site has not caught up after 60 s.

Chaos once missed the planted bug `excluded-input`, because the bug hung the job before it could give a wrong sum. Members that have not voted now abort when it is planted.
The test is unchanged, and still needs a site to go at the right moment. On idle machines it caught the bug in 5 runs of 5 before, in 10 of 10 with a first form of
the change that could still hang, and in the one run of the present form, which did not hang.
