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
