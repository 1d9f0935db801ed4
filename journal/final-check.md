# The final check

An independent check, by someone who wrote none of Braid. The [list of promises](../e2e/audit/README.md), the
clients and the judge were written from the documents and the API's comments. The code was read only after a rule
had failed. The machine was shared, with a load average of 15 to 50 on 32 cores. **[The last check](#the-last-check) has the latest runs.**

## What it found

No run had a wrong byte, a wrong sum, a changed input or a split outcome. The first full run (seed 9001) broke three
rules, through two bugs. Both are fixed in `13b5234`, and the same seed then passed with no change to the audit.

1. **An abort named an innocent site.** When one rank aborted or died, its agent closed the step without the other
   ranks' operations. That was reported as a mismatch, which outranks a request and names the later of two sites. A host
   that has given a step up no longer reports what it lacks. `TestAnAbortMidwayNamesTheSiteThatAskedForIt` failed before.
2. **A failure at one site broke PyTorch at healthy ones.** The backend gave a site's Gloo group the same timeout as
   Braid. A rank waiting in Gloo for its neighbour gave up just before the neighbour had its answer, so both got Gloo's
   error and not `AbortedError` or `InDoubtError`. The Gloo group now outlasts Braid's waits.

By reading: the retry loop in `docs/python.md` took a doubt in DDP's forward pass, once resolved as committed, for
the training step's own, and would have gone on to the optimizer with no gradient. It is corrected.

## Runs

`make audit AUDIT="--seed N"` then had 60 faults in 13 bouts. `braid lab chaos --seed N` is the older check, of Go clients.

| commit | check | seeds | faults | committed steps | streams | failed |
| --- | --- | --- | --- | --- | --- | --- |
| before the fixes | audit | 9001 | 38 | 468 | 11,097 | 1 |
| `13b5234` | audit | 9001 | 60 | 364 | 8,912 | 0 |
| `92bd968` | audit | 9002 (TCP), 9003-9005 | 240 | 1,622 | 39,605 | 0 |
| `5756d9c` | audit | 9006 (TCP), 9007, 9008 | 180 | 1,155 | 30,364 | 0 |
| `a0054e5` | audit | 9008 | 60 | 437 | 9,756 | 0 |
| `13b5234` | chaos | 7001-7008 | 261 | 4,869 | 53,156 | 0 |
| `a25f5d2` | chaos | 7009-7016 | 257 | 3,758 | 58,892 | 0 |
| **`fae2828`** | audit | 9101, 9102 (TCP) | 120 | 720 | 21,656 | 0 |
| **`fae2828`** | chaos | 7101-7104 | 123 | 1,715 | 21,907 | 0 |

The last two rows are the repeat, on new seeds, after that round's last fixes.

The longest wait for progress was 28 s of the 60 allowed (seed 9008), with only a chain of three links and no
controller. Run again to look at it, it took 16 s; the cause was not established.

All five planted bugs that the audit lists were caught (`--seed 1 --plant BUG`), and so were all 14 forgeries of each clean
record. `no-quorum` was not among the five.

## The soak

The first, on `92bd968`, verified all 300 steps; [the latest](#the-latest-soak) is below. A host's resident memory crept by
2% in its last quarter, so live heaps were profiled in a smaller lab with no faults, at steps 18, 39, 59 and 80. They did not grow:
a host held 46, 43, 44 and 44 MB, a relay 9.6, 8.5, 8.5 and 9.1, and the controller 2.1. A leak of a few kB a step would not show.

So a small, fast lab looked closer (`a849b56`): three sites of two relays and two hosts, 3,000 steps of 1.5 MB beside 40 streams,
60 relay faults, and a heap sample every 4 kB. At steps 252, 809, 1,533 and 2,884 one host's live heap was 6,160, 6,144,
6,092 and 6,097 kB, and another's 5,221, 5,212, 5,186 and 5,111. The largest host's resident memory was 30.0, 30.4, 30.7 and
30.4 MB by quarter. Nothing in a host grows with committed steps, streams or relay faults; no step aborted. The soak's
creep was not reproduced. It has since been [explained](parallel-host.md#the-memory-that-crept). The controller's resident memory rose
from 20.7 to 21.4 MB, and it was not profiled.

## Changes to fault tests, reviewed

| Change | As strict as before? |
| --- | --- |
| Simulator, seed 5818 (`a94edeb`) | Yes on outcomes. It newly excuses only a live process that never voted, and it newly holds a late starter that did. It also stopped resetting `first` when a number is used again, so such a step's abort may borrow a cause from an earlier step: slightly looser, on blame only. `20617ca` undid that |
| Chaos A, whom an abort names (`ecb3311`) | No: any site passed. `fb8a939` demands an implicated one again |
| Chaos B, what makes a majority (`82d0e5a`) | No: it excused a real failure. `fb8a939` demands an outcome again where nobody can have voted; the rest is a documented limit |
| Chaos C, a late `Commit` (`58996ff`, `fb8a939`) | Stricter about pauses. It newly forgives measured time without a processor after the deadline, which is sound |
| Step numbers may jump, and reasons differ (`fb8a939`, `b625afc`) | No, but narrowly: only after a first host's restart, as `docs/promises.md` now says. Outcomes must match as before |

## Promised in part

`docs/promises.md` admits two exceptions to "a majority always decides" and "no step commits at one host and aborts at
another". A site whose first host has just restarted does not count towards a majority. And in one case of
several restarts, which it describes, an aborted step's number may be used again. The audit checks neither.

## The second check

Another independent check went through the documents again, and added five bouts to the audit, so its old seeds
draw other runs now. No rule was eased.

- Three of the Go job's four hosts restart, before the survivor votes and after. Before, the job went on every time; after, all four got `ErrJobLost` every time.
- A site is cut off before it votes. The others must decide without doubt, and name it. This catches `no-quorum`, and the other five planted bugs are still caught.
- Relays sleep for over 7 s, and on waking are their sites' only ones.
- The controller stays dead for over 25 s, while capacities change and links are cut. New streams must go direct.

| commit | check | seeds | faults | committed steps | streams | failed |
| --- | --- | --- | --- | --- | --- | --- |
| `7597ec5` | audit | 9201-9204 (9202 TCP) | 304 | 2,510 | 61,065 | 0 |
| `5b39c0e` | chaos | 7201-7208 | 258 | 3,965 | 42,642 | 0 |
| `5b39c0e` | simulator | 1-100,000 | 832,166 | 1,066,253 | 250,028 | **1** |
| the same, always improvising | simulator | 200,001-210,000 | 83,317 | 105,671 | 24,757 | **1** |
| **`bc3a9f6`** | audit | 9205-9208 (9206 TCP) | 304 | 2,689 | 63,718 | 0 |
| **`bc3a9f6`** | chaos | 7209-7216 | 238 | 4,065 | 48,691 | 0 |
| **`bc3a9f6`** | simulator | 1-60,000, 200,001-210,000 | 581,206 | 744,641 | 174,264 | 0 |

**Both failures were a lane that stayed at 4 kB/s on a healthy link**, so that work hung for over 60 s. In seed 209880, which fails
without improvising too, a faulty relay damaged a figure and the lane adopted it. In seed 47265 it had slowed down under 50% loss.
Only a probe could raise the rate. But at that rate probes were 72 s apart, and control frames alone could keep one from starting or ending.
Now the rest between probes begins at 4 s and doubles, and control frames cannot crowd one out (`bc3a9f6`).
`TestALaneAtTheLeastRateFindsItsLinkAgain` fails with neither change, and with only the first.

Left at the time: rows of the table carried no end-to-end check ([now they do](endings.md#rows-and-plans)). And a message's timeout
allows for four whole chunks at the believed rate, which at 4 kB/s is over a minute even for a small one.

| Change | As strict as before? | Safe? |
| --- | --- | --- |
| A reused step number's date (`20617ca`) | Stricter: it restores the reset that `a94edeb` dropped | Test only |
| The simulator runs package `partner` (`a849b56`) | Stricter: it runs the real search, with the same constants and demands. Old seeds play out differently | Yes |
| The simulator's links (`227a298`, `cbad779`) | Yes. Only timing runs wait for a stalled host, foresee a swing or share uplinks; `TestSeeds` does none of these | Test only |
| Whom an abort blames (`9cb2123`) | Yes; one test more | Yes. It picks the reason only where Paxos leaves the value free, and has one whenever it had before |
| Lane stalls (`bbfa162`) | Yes; three tests more | Yes, and caps still bind a probe. But its one-probe recovery could wait 72 s, as above |
| Improvised trees (`d425fd6`, `5b39c0e`) | Yes. The change to `partner` had no test, and now has | Yes. Each site's parent is already in the tree whatever the prices, even NaN; loops are bounded; members check the trees they are sent. 30,318 forced improvisations gave no wrong sum or panic, and no hang of their own |

Nothing else in the tests, `e2e`, the simulator or chaos was eased since `302c808`.

## The third check

A third independent check began on `f942cb1`, and **found six bugs**. None gave a wrong byte, a wrong sum or a split outcome.
Five came from the simulator: [bugs 13 to 17](bugs-simulator.md), four hangs and an abort that named an innocent site. The sixth
came from chaos seed 4: site a was late, but the abort named c, which had finished. A relay of a's was cut off just then, so we take it that a had
missed c's vote; a script that does so gives the same blame. Now the site that most call late is named (`03cbb76`,
`TestALateSiteDoesNotBlameOneWhoseVoteItMissed`). Each fix has a test that fails without it, and no judge or limit was changed.
From fresh clones on two cores, `make test` passed on `ee93629`, and `make demo`, not as root, on `54dde59` (18.50 s against 2.96).

**The audit's judge was wrong once.** On seed 9302 it broke `one_outcome` and `catching_up`, because the kernel gave one pid to two
ranks and it took them for one process. Now a second start under a pid is another process, and the same record keeps every rule.

| Change | As strict as before? | Safe? |
| --- | --- | --- |
| Probes at the least rate (`bc3a9f6`) | Yes; one test more | Yes, but it helps only a lane that is asked to probe, and is not capped: bugs 13 and 17 |
| The audit's additions (`7597ec5`, `c7c31ef`) | Yes. It newly excuses `ErrJobLost` only in the bout that allows it, and hosts killed together from hearing of each other | Test only |
| Chores on the beat (`494fb92`, `a9cdca4`, `c0eab1e`) | No test changed | Yes, by reading. The wall clock sets only a phase, and waits are monotonic, so setting it moves a chore by less than a period. Heartbeats are at most 2.02 s apart |
| Spreading over lanes (`626ca05`) | Yes; one test more | Yes. A host with nothing queued can always send. Stalled lanes may now use up its credit for a whole trunk, until they drain or go down |
| Outgrowing a slump (`09e32e6`) | Yes: one expected bound changed with the rule, and two cases were added | **No**: bug 13 |
| Leaving BBR (`f942cb1`) | Yes; one test more | Yes. Errors are ignored, and it touches only connections inside a site |

Promised, and checked by nothing: the limit of 512 handshakes, the agent's refusal of another user (only the socket's mode is tested),
and its 65,536 outstanding requests. No test sets a real wall clock. Left as it is: a message's timeout still grows without a useful
bound as the believed rate falls, which is what turned bug 17's slow lane into a hang.

## The last check

A fourth independent check began on `ef827af`, and **found three more bugs**. None gave a wrong byte, a wrong sum or a split outcome.
Each fix has a test that fails without it, and no judge or limit was changed. A second person has since read the three fixes: two change only an abort's reason, and one lifts a cap.

1. **A lane was up, but silent for minutes** (simulator seed 4710; [bug 18](bugs-simulator.md), `d2fcc09`).
2. **Of two sites, one that asked for an abort named the other** (chaos seed 8), which had been cut off for 1.5 s of a 30 s `Patience`.
   A site that aborts alone now gives its own reason first (`974e40b`, `TestASiteThatAbortsAloneOnRequestNamesItself`).
3. **Of three sites, a late one named one that had finished** (chaos seed 16). `03cbb76` had left a tie of one accuser each to the site that leads the ballot;
   a script in which that site misses a vote gives the same blame. Now a charge against the leader wins a tie if it has not voted
   (`c0a26dd`, `TestOfThreeSitesALateOneDoesNotBlameOneWhoseVoteItMissed`). A leader that has heard nobody's charge can still go by old news.

| commit | check | seeds | faults | committed steps | streams | failed |
| --- | --- | --- | --- | --- | --- | --- |
| `ef827af` | audit | 9302 (TCP) | 76 | 442 | 15,937 | 0 |
| `ef827af` | chaos | 1-20 | 606 | 10,873 | 144,038 | **1** |
| `974e40b` | audit | 9401, 9402 | 152 | 1,466 | 30,718 | 0 |
| `974e40b` | chaos | 1-20 | 606 | 11,148 | 145,396 | **1** |
| `974e40b` | chaos | 7401-7403 | 97 | 1,413 | 6,411 | 0 |
| `974e40b` | simulator | 1-100,000 | 833,766 | 1,071,398 | 250,028 | 0 |
| **`c0a26dd`** | audit | 9403 | 76 | 740 | 14,852 | 0 |
| **`c0a26dd`** | chaos | 1-20 | 606 | 11,262 | 145,507 | 0 |
| **`c0a26dd`** | simulator | 1-100,000 | 833,800 | 1,071,418 | 250,028 | 0 |

The simulator's runs on `ef827af` (which failed) and `d2fcc09`, and `.ci/run` on `974e40b`, were stopped for a fix. All of `.ci/run` passed on `ef827af`,
and afterwards, from a fresh clone on an idle machine, on `fe65127`, which has the last fix. The load average was 40 to 70 on 32 cores.
A seed does not fix how chaos's processes interleave, so the scripts are the evidence for bugs 2 and 3, more than a clean run is.

### The third check's changes, reviewed

No test was eased between `f942cb1` and `ef827af`: tests were only added, but for the audit's reader. None of the fixes can lose data, split an outcome or panic, by reading.

| Change | Finding |
| --- | --- |
| The audit's reader (`ce5e6ac`) | The test was wrong, and is as strict now. In the kept record one pid starts twice, 279 s apart, in different jobs and sites, with a kill of the first job between. The old reader breaks two rules on it; the new keeps all 15, and catches all 19 forgeries. A client says `start` once, so no real process is split in two |
| `ca478ce` | Only raises a bound |
| `a26d0bf` | Changes reasons only. `docs/promises.md` overstated it, and is corrected: the six are counted from the last commit, so a host that saw the first two of seven aborts and missed five is not told the third's reason |
| `ee93629` | Cannot loop: each pass goes to a lower ID |
| `54dde59` | Falls back on the old path, so none is lost |
| `03cbb76` | Picks a reason only where Paxos leaves it free, and the decoder bounds its index. Incomplete: bug 3 |
| `49db0ec` | Safe, but the same damaged figure could still cap a lane: bug 1 |

[The audit's list](../e2e/audit/README.md) has every promise of the README. It omits these details of `docs/promises.md`, which other tests cover: a faulty relay
cannot alter data; `dst` is not written after its commit; step numbers jump; a host far behind is told no other step's reason; a stuck step starves no stream; a route
may grow longer; an old controller does no harm.

### The latest soak

On `ef827af`, with `--seed 4401`, beside all the runs above: 300 steps of larkspur at scale 1/50, 4 relays and 2 hosts a site, and a relay
killed, paused or isolated in every tenth. 300 were verified, with 0 aborts. Sync time was 2.84 s on average, 3.70 at p99 and 3.85 at worst;
with a fault, 2.90 and 3.33 at worst. The soak judged every row flat, though a host's memory crept again, by 2% in the last quarter.

| largest process, by quarter | memory, MB | goroutines | descriptors |
| --- | --- | --- | --- |
| controller | 19.8, 20.4, 20.5, 20.6 | 32, 32, 32, 32 | 12, 12, 12, 12 |
| host | 206.9, 223.8, 229.1, 234.7 | 24, 24, 24, 24 | 13, 13, 13, 13 |
| relay | 55.1, 58.7, 65.4, 61.9 | 105, 105, 105, 105 | 38, 38, 38, 38 |

## The third round, so far

Two independent checks recorded Go, PyTorch and forwarded TCP under 186 faults, over some 4,500 steps, and found no wrong answer and no split outcome.
Each found a way for a retry never to end, and both were in that round's newest code, which lets calls share a step:

- After a step in doubt had turned out to commit, a rank still expected the calls that it had counted for the next, and its sender's thread died.
- Under `no_sync()`, ranks that heard of an abort at different points disagreed on whether to broadcast DDP's buffers.

The second fix has had no check after it. The first check also saw a site starve for a minute at the end of a chain of five, on a machine with no CPU to spare.
The second could not repeat that, so its cause is not known.

## Two more checks in the third round

| commit | faults | found |
| --- | --- | --- |
| a91fd0a | 192 | No wrong answer or split outcome, in 5,270 commits and 234 iterations. After an abort under `no_sync()`, a validation pass aborted for ever; and a doubt that had committed caused an abort. Both are mended. A returning site can replay its own steps, which the documents now say |
| 05f8a3c | 81 | None either, in 912 commits and 244 iterations. A site that repeats a validation pass, after a doubt that had committed, aborts for ever. The reference now says not to; the product is unchanged |

So no check has yet been free of an endless retry. A reader of the judges also found that a notice of 64 kB could make a host allocate 289 MB, since lists
were checked only after being read. That is mended. Chaos still raises a false alarm on two rare histories, both of a host that is killed and admitted again to a step that is still open.
