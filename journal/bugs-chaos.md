# What the chaos check found

`braid lab chaos` and its checker were written from the brief, the design and the API's comments,
before reading the implementation. [docs/promises.md](../docs/promises.md) says how they work.

## Campaigns

Twelve bouts of faults a seed, every fourth seed on TCP lanes. The machine was shared, with a load
average of 30 to 140 on 32 cores. Twenty seeds, three at a time, took 9.5 minutes and about 4.6 cores.

| commit | seeds | faults | committed steps | streams | runs that failed |
| --- | --- | --- | --- | --- | --- |
| `ecb3311` | 1-16 | 443 | 8,040 | 117,148 | 3: bugs 1 and 2, and rule B |
| `82d0e5a` | 1-20 | 606 | 10,465 | 143,547 | 0 |
| `935c568` | 21-40 | 624 | 8,843 | 112,250 | 0 |
| `6ea8230` | 1-20 | 606 | 11,161 | 150,577 | 1: rule C |
| `58996ff` | 1-20 | 606 | 11,033 | 147,830 | 0 |

No run had a wrong byte or a split outcome. The last had 103 doubts, 62 restarts and 510 fetches.

## Bugs in Braid

**1. A longer route all but stopped a UDP lane** (seed 2; fixed in `d668db7`). With 242 ms added to
the only link into a site, streams to it got no answer in 60 s. The lane took the delay for a queue
and slowed down. The rule that finds a new floor needs rate samples, and by then the lane sent too
unevenly to give any. On a virtual link, with 120 to 900 ms added outward, it carried 2-8% of the
capacity. Now a rise that every packet shows for 500 ms and three round trips is the new floor.
`TestLaneFollowsALongerRoute` failed 21 of its first 30 cases before, and none after.

**2. A step hung after a restart** (seed 11). A host learnt of the new view from its delegate, and
sent its chunks before it had itself heard that its peer had restarted; that news then cancels them.
This is inferred from who had finished in the record. The simulator found and fixed the same fault at
the same time (`8cda95e`), and the hang has not been seen since.

**3. One step number could abort at one host and commit at another** (fixed in `e6066f7`). Found by
review, not by a run: a majority aborts steps 1 to 4 while a site is cut off, and restarts; the job
then used number 1 again. `TestLedgerOfADeadMajorityIsIgnored` had been eased to allow it. With that
exemption taken out of the judge, it failed. Failing the job would be simplest, but a job of one site
could then never restart its first host. Instead a view that ends without a quorum skips to the next
multiple of 10^9. 30,000 seeds of `TestRandomFaults` passed under the strict judge.

The skip left two older rules unreached by their scripts. Each has one again that fails without it.
The other corrections in `commit.md` were as strict as before: the judge still wants every vote from
one view, and each script in `race_test.go` failed when its rule was taken out.

## Not explained

Seed 33 once ran for over 20 s at about a tenth of its usual stream throughput, with steady resends,
and recovered unaided. Three relays had stopped just after a delay of 104 ms was removed from four
links. It broke no promise, and did not recur in one more run.

## Rules of the checker that were wrong

Each demanded something that Braid does not promise. No seed, workload or time limit was changed.

- **A. Whom an abort names** (`ecb3311`). It wanted a missed deadline blamed on the caller's site.
  Braid names the site that it was waiting for, which a record cannot tell. Any of the job's sites
  now passes in that case; `TestExpireBlamesWhoeverIsFurthestBehind` checks which.
- **B. What makes a majority** (`82d0e5a`). It counted a site whose first host had just restarted.
  That host may not answer for what it forgot, so the site now counts once it has joined again.
  In the run that failed the last site had not voted, and could in principle have aborted alone.
- **C. When `Commit` is late** (`58996ff`). It returned 15 s after its deadline, while clients got no
  processor for 6 s at a time: one took 2 s between stamping an event and writing it. Clients now
  record how long they did not run, and only that is forgiven. Before, any pause excused any lateness.

The planted `no-quorum` first showed as a lost job and not as a split, because a host that hears of a
commit it never voted for stops. A lost job is now filed under *one outcome*.

## An independent review

Someone who wrote neither Braid nor the checker judged those three changes, and `e6066f7`. All four
had left something. The rules are now as in `fb8a939`.

- **A: the old rule was wrong, and the new one too loose.** The site named must now have been cut off,
  stopped or frozen, had a fault on its own relays or links, or been late to begin or finish. Being late
  to finish does not count while another site is away for the whole step. On kept records the first
  draft failed four aborts, all in jobs of two sites, where a host that had lost its own way out named
  the other site. It cannot tell, so silence may name either end unless a third site can. Any site also
  passes if the record implicates none.
- **B: the old rule was wrong only if the last site had voted**
  (`TestMajorityWithARestartedSiteWaitsOnAVotedStep`). In the run that failed it had not, so Braid was
  at fault. An outcome is owed again where the record proves that nobody voted, and that rule fails the
  original record of seed 10. Such a site now aborts alone (`b625afc`).
- **C: the old rule was wrong, but was not the whole story.** A process that does not run cannot return.
  But only a freeze *after* the deadline is now forgiven. And see bug 4.
- **`e6066f7` made its test stricter, but numbers could still be used twice**, if a majority aborted
  steps in a view that the survivor had only proposed. A new script showed the split, and such a
  survivor now skips too. One gap remains, by argument: a sole survivor that is not a first host. The
  simulator's judge still excuses a number whose witnesses are all dead.

Aborting alone has a price, and two judges were changed to allow just that. Numbers may jump to the next
10^9 after an abort while a first host has restarted. And an abort that ends in a jump may give another
reason than the far side gave; 8 or more of 6,000 seeds did. Outcomes must match as before. The
Promela model does not have this rule. 15,000 seeds of `TestRandomFaults` passed. As first built, a site
that had been cut off skipped the aborts that it had missed (`TestCutOffSiteSeesEveryAbortBeforeASkip`).

Eight seeds were first run on `bf74bba`, to get records. Seed 10 failed, with two bugs:

**4. Each `Wait` had three seconds of grace of its own** (`319067c`). A cut-off host that waited
for four operations and then committed returned 15.0 s late, and was never frozen. The step now has one grace
(`TestAStepHasOneGraceHoweverManyCallsWait`).

**5. Refused chunks starved streams** (`acb3589`). Bounces off a dead host shrank a path's window.
The host restarted and refused the open step's chunks, whose resends took all of the window, and a
stream made no progress in 60 s. A queue that is passed over eight times now goes first.
`TestRefusedChunksStarveNoStream` hung before, and passes.

With the strict rules and these fixes, seeds 2, 3 and 10 to 13 passed, once each.

## A second independent review

Someone who wrote none of it judged `b625afc`, `fb8a939` and `a870671`.

**Aborting alone is safe.** A commit needs every site's vote, and the site has withheld its own and
leaves the view for good. Nor can it miss a commit, since none can pass a step that it has not voted on.
The Promela model now lets an unvoted site abort after any restart, which is more than the code does.
It holds for 2, 3 and 4 sites (99,676, 2,629,878 and 4,425,833 states), and still catches both planted
bugs. It models one step, so views and the skip rest on argument, scripts and seeds.

**6. The skip was not safe** as of `a870671`. A host between views that heard of a skip was shown an
abort of its next number, which nobody had begun. If all who knew of the skip then restarted, the rest
committed that number. Found by argument; it takes three or more restarts. Two scripts in `skip_test.go`
showed the split, and pass now that such a host is shown no abort. They judge that host on the steps
that `Begin` would give it; the shared judge would also count a number that `Skip` hides.

**Both judges were looser than the promise**, and are narrower now:

- A second reason for an abort was excused by any later skip. Now only the last reason before one is.
- Chaos allowed a jump after any first host's restart. Now the restarts must be enough to spoil the
  quorum, or come with another fault or a freeze. Four kept records with jumps pass as before. The rule
  does not prove that the other fault silenced anyone.

20,000 seeds of `TestRandomFaults` passed with the fix and the narrower judge. No new chaos run was
made. The gap in `docs/promises.md`, of a sole survivor that is still rejoining, remains.

## A third independent review

Someone who wrote none of it judged `60cca40`, and changed no protocol code.

- **The fix is safe**, by argument. It hides only aborts, from a host with no step open: `pastSkip` does
  nothing if the step or a later one committed. Undoing either half makes its script fail with a split.
- **No test is looser.** `awaitSkip` serves only the two new scripts, and passes over just the numbers
  that `Begin` does. Both judges accept a subset of what they did. The old chaos case, a jump after
  one restart of three, is kept and must now be rejected; the case with a cut is an addition.
- **The gap was wider than documented**: the survivor need not be alone. In a throwaway script with sites
  of 3, 1 and 1 hosts, the large site's first host restarted and proposed a view. The other two installed
  it unheard, aborted step 2 and restarted. Step 2 then committed, with three survivors. A first host
  that has never been in a view keeps no offer, and so does not skip. `docs/promises.md` now says so.
- **It cannot split live hosts or spoil a result**, by argument. A commit needs every host's vote, and a
  host that saw the abort is past that number for life. Data is named by view as well as step, so the
  first attempt's cannot enter the second.

### The campaign after it: 2 of 20 runs failed

`make chaos` ran once on `290b57d`: seeds 1-20, 606 faults, 11,117 committed steps and 147,809 streams.
No run had a wrong byte, a split outcome or a hang. **Seeds 7 and 15 each had one abort that named a
healthy site**, which breaks the strict rule A. It was not run again, and the rule was not eased.

Both steps began within 0.7 s of a paused relay waking, and both named as silent a site that had finished its
sums. There were two bugs, and the one that the checker saw was the smaller.

**7. A relay that woke made its trunks collapse** (fixed in `bbfa162`). In seed 7 every stream from one site to
the relay's stood still for 3 s. The packets that had waited in the sleeping relay's socket arrived 1.4 s late, and the
sender measured that as a link of a few kB/s. [rate-control.md](rate-control.md#a-stall-is-not-a-collapse) has the rest.
No promise sets a time, so 120,000 simulated seeds had passed with it.

**8. One site's deafness was blamed on a site that it could not hear** (fixed in `9cb2123`). A charge of silence was
taken as it stood. Now each delegate reports whom it has missed during the step, and a charge falls if a third has missed nothing.
Our first design had delegates say whom they hear *now*. But then a site that really was silent, and woke just before
the ballot, would have had its accuser blamed. Only the choice of reason changed, which Paxos is indifferent to.

With both fixes, and no change to any rule, `make chaos` ran once on `20617ca`: **20 of 20 seeds passed**, with 606
faults, 11,182 committed steps and 144,429 streams. [final-check.md](final-check.md) has the runs on later code.
