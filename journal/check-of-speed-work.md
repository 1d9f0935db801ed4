# An independent check after the work on speed

A model that wrote none of the code recorded what clients sent and got while real processes failed under load, and held the record to each promise.
The last runs were of 1b80a333 and c4e0dc2e, whose Go code is the same. No run is of a later commit.

In those, **no sum, fetched state or stream was wrong, and no step had two outcomes.** But not every promise held. The grace had seven faults, of which five are mended and two are open (6 and 8).
One chaos run named the wrong site (7). **Chaos on sixteen sites missed its bound on progress in all three runs** (10).

## The promises

| Promise | Verdict |
| --- | --- |
| Streams are exact, or fail for a cause | held |
| A step has the right result and the same bits everywhere, or fails everywhere | held, for eight kinds of operation, with weights, and for `int8` with and without error feedback |
| An abort has a cause, and names its site | held, but for 7 |
| Whatever has a path advances; a failed relay only delays | held on up to five sites, but for 6 and 9. Not shown on sixteen (10) |
| The controller is optional | held |
| An elastic job has one membership, and a site catches up before it votes | held, after 4 |
| With a grace, all agree on who was counted, and the late site gets the results and keeps its state | held, after 1, 3 and 5 |
| A job is lost only for the stated causes | **not with a grace and `MinSites` of 1** (8), unless a late site is thought of as gone |
| PyTorch's sites end with one model, or raise | held, after 2 |
| A replaced run commits no step that it had not begun, beside one old, empty or full disk | held |
| After a loss of power a job goes on, or a launch begins | held |
| Jobs and streams outlive renewed certificates, a host's new key and corrupting links | held |

## Finds

*Stage* means the root package's harness, in virtual time.

| | What happened | Seen | Now |
| --- | --- | --- | --- |
| 1 | **A hang.** A late site gave up its step, and waited for a state from after it. The members could not commit that step without it | real processes; stage | mended, and rerun |
| 2 | **Different models, and no error.** A site that was late for PyTorch's closing step was never compared | reading; real processes | mended, and rerun |
| 3 | A late site was told that an abort's cause was forgotten, after missing only one | real processes | mended for the step that it was late for; later ones are still *forgotten* |
| 4 | **A hang.** A late site of three hosts gave up its state and kept its team. Its hosts fetched different states, and waited for each other | stage | mended; it did not recur in 1,000 seeds |
| 5 | **A job lost, with no restart.** One site wished the other out for lateness, and that one the first for silence. The next view had no seats | stage | mended; likewise |
| 6 | **No commit for 60 s, with nothing failed.** While a broadcast's root is out for lateness, the members abort step after step. It must be told of each, and so is late again | seed 5502 | **open** |
| 7 | Five seconds after every relay had lost power, the first site's first host was cut off. The step rightly aborted, but named a site whose relay had restarted. By reading, `views.checkWait` gave that | chaos seed 8507 | **open** |
| 8 | **A job lost to one killed host.** With `MinSites` of 1, a site that had just returned seems to have become the sole member, since the other was 2 s late. It then lost a host. The late site held the newest state, and was not asked for it | seed 5505 | **open** |
| 9 | A star's hub had one relay, which was stopped for 95 ms in every 100. Progress took 57 s once, and over 60 s twice. 90ccdf6d missed the bound too, but by far less, in one pair of runs on shared cores | seed 103 | **open**; it may be a regression |
| 10 | On sixteen sites, streams or steps took over 60 s. Twice the links had been cut to a chain, and once a site had one link left, which corrupted packets | chaos seeds 1602 to 1604 | **open** |

In the two records of 10 that were read, data still moved, even across 12 links. The links had 4 to 16 Mbit/s, every site dialled every other, and the machine was busy.
So the load may be to blame. A chain of sixteen with 30 to 100 Mbit/s and few streams kept every promise, though one wait was 28 s.

## The runs

Each host runs up to eleven jobs and two streams through the public API, and the judge works out every result from the attempts' nonces, as in [the last check](check-of-the-agreement.md).
Five jobs are new: two with a grace and hosts that dawdle at four points of a step, one with operations of up to 1.6 MB, one with `int8`, and one on one site. About half of the sites have a shared uplink.
Eight kinds of bout are new: lateness alone and amid faults; an old, empty or full disk; an old launch that wakes beside one; loss of power; renewal; a revoked key; and a last path that moves.

*Graced* counts the times that a host's open step turned into a replay. The load was often 50 to 200, and the judge excuses a silence while its cores are full. So its verdicts on causes are weak, and those on results are not.

| Commit | Seed | Sites, lanes | Bouts | Faults | Commits | Graced | Verdict, or finds |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 9b14e233 | 101 | 3, udp | 2 | 6 | 424 | 60 | 1, 3 |
| 9b14e233 | 102 | 4, udp | 17 | 124 | 1,287 | 346 | kept |
| c0f0e683 | 103 | 5 in a star, udp | 6 | 41 | 2,457 | 118 | 9. An old run committed its open step, which the promise allows |
| 1b80a333 | 5501 | 4, tcp | 13 | 82 | 6,866 | 124 | kept |
| c4e0dc2e | 5502 | 3, udp blocked | 7 | 42 | 4,786 | 109 | 6, which ended the run |
| c4e0dc2e | 5503 | 3, udp | 10 | 28 | 6,176 | 54 | kept |
| c4e0dc2e | 5504 | 3, udp | 11 | 62 | 5,231 | 204 | kept |
| c4e0dc2e | 5505 | 4 in a chain, udp | 15 | 121 | 5,366 | 357 | 8 |
| c4e0dc2e | 5516 | 16 in a chain, udp; two jobs | 2 | 17 | 24 | 7 | kept |
| c4e0dc2e | 5517 | 16, udp; three jobs | 6 | 54 | 141 | 16 | kept |

### The project's own

| | Commit | Seeds | Faults | Commits | Verdict |
| --- | --- | --- | --- | --- | --- |
| audit | c4e0dc2e | 9501 | 104 | 3,518 | all 21 rules kept, and its 29 forged records caught |
| chaos | c4e0dc2e | 8501 to 8508 | 310 | 6,439 | seven kept; 8507 is find 7 |
| chaos on sixteen sites | 1b80a333 | 1602 to 1604 | 20 | 510 | find 10; no other rule broken |

Chaos draws at most five sites, so it was built with sixteen, of one host and two relays each, with slower links and smaller steps.
A first run, 1601, is void. It reported wrong sums, but its whole numbers were sized to add exactly over only eight sites; the later runs' were sized for sixteen. It missed the bound on progress too, at a load of 230.

### Drawn lateness

On the stage, two to five sites of one to three hosts dawdle, abort, pass deadlines, look at results, restart and are cut off. *Silences* are about as long as the patience, and aim at [trials](trials.md).
This judge excuses a lost job after any restart or withdrawal, and so could not see find 8.

| Commit | Seeds | Commits | Graced | Finds |
| --- | --- | --- | --- | --- |
| 9b14e233 | 1,200 | 77,027 | 17,721 | 1, 4 |
| beb3a35e | 300, with silences | 14,811 | 3,198 | 5 |
| 5ebb6762 | 1,200, with silences | 57,455 | 12,411 | none |
| 1b80a333 | 400 | 23,019 | 5,455 | none |
| 1b80a333 | 600, with silences | 29,113 | 6,638 | none |

Under PyTorch, 18 drawn runs of DDP and FSDP2 had late ranks, three epochs, and mostly a killed site. Eight were of c4e0dc2e. All ended with the weights of one process that trained on the members' batches.

## The judge can fail

It has 19 rules, and caught 29 forged records; a thirtieth had no place in that record. The two new rules, on the grace's timing and on replaced runs, have no forgery.

It was changed twice after a verdict. It took replaced processes that had joined again for their old run, and the loss that they were told of for the job's. And it now accepts *forgotten* as a cause in a job with a grace (3).
The stage's judge reported a sole member's withdrawal as a loss with no cause, and was changed. Once it took a job that began anew, after all its hosts had restarted, for a second history.

## Not checked

- Real loss of unsynced writes; two bad disks at once; disks that hang.
- That a relay cannot read a payload, or that a revoked host is shut out. Only that results stay right and jobs go on.
- The grace with DiLoCo, under the audit or chaos, or with more results owed than members keep. Spares and new sites with a grace were drawn only by chance.
- Thirteen of the thirty older kinds of bout were not drawn in the last runs, among them firewalls, black holes and sick machines. Chaos draws the last two.
- Operations of over 2 MB; mixed builds and processors; GPUs; speed; the changes to fault tests.
