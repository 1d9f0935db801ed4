# The midway check of promises

A model that wrote none of the code listed the promises, recorded real processes under faults, and read what was new since b3971682.
It had half an hour, on six cores of a machine whose load was 46 to 320. So the runs say much about results, and little about time.

**It found no wrong result, no loss that the manual does not allow, and no panic.** One demand for progress went unmet: see [below](#what-was-found).

## The promises

| Promise | Made in | Held to it by | Verdict |
| --- | --- | --- | --- |
| A stream gives exactly the bytes sent, or an error | brief, promises 1 | check, chaos | held |
| A step commits everywhere with the same bits and each input once, or aborts everywhere with inputs intact | brief, promises 2 | check, chaos | held |
| Doubt ends in the true outcome; a restarted host learns the commits and can fetch the last | promises 2 | check, chaos | held |
| An abort, an exclusion and a lost job have a listed cause | promises 2, 5 | check, chaos | held, but full cores excuse many silences |
| Whatever has a path advances; a relay's fault only delays | brief, promises 3 | a demand after each bout, of 60 s | held but for one demand |
| All that holds with no controller | brief, promises 4 | check, chaos | held |
| An elastic job has one membership, and a site catches up before it votes | promises 5 | check, chaos | held |
| A late site keeps its state under a grace | promises 5 | chaos `--grace` | held. The check's own rule for it has still never been seen to fail |
| A dealt group is at one host of each site, and its input is counted once | dealt | the check's new rule, chaos `--dealt` | held |
| `LastDealt` gives a restarted host the groups that it had, and `Fetch` their results | dealt | the same | held |
| `Reproducible` sums have the same bits wherever their groups are | dealt | only where a seed drew such a job | not counted |
| When groups move and come home; `Pin`; a moved group's residual | dealt | reading | not run |
| Weights may change in mid-step, and nothing starves | sharing | new weights of 0.01 to 100 every 1 to 5 s, and the demands | held |
| Each job gets its weight's part | sharing | | not measured |
| A diverted chunk, or one in a calendar, is counted once | promises 2 | check; chaos's seed 791013 | held |

## The runs

*The check* is the one of [last-check.md](last-check.md). Its judge works out every result from the inputs that hosts logged. It was extended for the runs marked +:

- Fixed jobs' groups are dealt, and each moves with a chance of a third at each step. A new rule follows them. It failed, as it should, on a record with a group taken out, and on one with a wrong `LastDealt`.
- Each node's cluster file gets new weights for jobs, versions and copies.
- Hosts divert chunks by draw (`DrawWait`).
- Two more jobs, one fixed and one elastic, repeat an all-reduce of about 400 kB. **The build was altered to give those calendars:** from 2 chunks and up to 2 s, in place of 128 and 0.4 s.

| Run | Seed | Code | Sites | Faults | Commits | Changes of a host's groups | Sets of weights | Openings from calendars | Diversions | Result |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| chaos `--dealt` | 791001 to 791003 | 5d6831cf | 3 | 103 | 3,699 | | | | | kept |
| chaos `--dealt --grace` | 791013 to 791016 | B | drawn | 146 | 3,254 | | | | | kept |
| check | 79201 | 5d6831cf | 3 | 41 | 1,590 | | | | | items 1, 2 |
| check + | 79301 | A | 4 | 48 | 644 | 2,614 | 46 | 527 | 5,061 | item 2 |
| check +, ring, TCP | 79302 | A | 3 | 51 | 744 | 2,163 | 67 | 868 | 3 | kept; item 3 |
| check + | 79304 | B | 5 | 134 | 1,164 | 3,194 | 56 | 1,127 | 8,207 | kept |
| check +, chain | 79305 | B | 4 | 40 | 1,212 | 1,610 | 60 | 573 | 0 | kept |
| check +, TCP | 79307 | B | 3 | 52 | 603 | 2,311 | 46 | 457 | 1,080 | kept; item 3 |
| check + | 79310 | 74bc537d | 4 | 60 | 696 | 3,365 | 52 | 632 | 2,763 | kept |
| `e2e/audit`, with PyTorch | 79401 | a3d9d253 | 4 | 93 | 4,098 | | | | | cut short; 20 rules kept |

A is 5d6831cf merged with the diversions of 3427eb18, and B is 5da44714 merged with them. Chaos's seed 791017 was stopped as it began, to free the cores.
**That is 768 faults and 17,704 commits.** The audit ran out of its eleven minutes after 20 bouts, and was judged up to its last demand, whose longest wait was 49 s.
The judge ran out of time too, before `most_sites_go_on` and the rules for late sites. Its forgeries were not tried.

## What was found

1. **A site stayed out of one elastic job for 60 s** (79201). Its only relay was starved by 80%, on cores that were full already, and passed 4 Mbit/s for ten jobs.
   It fetched the state in 22 s, replayed three steps, was excluded again in its first step as a member, and was fetching once more when the time ran out. Its nine other jobs met the demand.
   So the record shows a crawl, and no deadlock. Whether it would ever have kept a seat cannot be told, and item 4 may have a part in it. The same bout passed in 79305, with six jobs.
2. **The check took `.braid-merging-*` for copied files,** 445 times. That folder is [documented](../docs/sending.md), and newer than the check, which now skips it.
   One of those reports was of a new folder with 8 files for 4. That is probably the same, but its record was deleted before it was read. Two later runs, with 675 copies, had none.
3. **The check marked four elastic jobs' losses as limits.** In 79307 host 1 of every site had quit, so nobody had its part, as the manual says. The judge had taken a host of the next launch for a holder.
   The three of 79302 came in the bout that pauses hosts and replaces them, where the judge counts the old processes as holders. Its rule for a loss's cause passed, and the record was not kept.
4. **A job's weight does not cover its own recovery.** `transfer` gives a party only to an object's pieces. So urgent state and fetched results share the 0.14 of unnamed streams.
   They used to have an eighth of a lane beside any number of jobs. Now that is 1.4% beside ten busy ones, and 2% beside one of weight 10. This is from reading, and was not measured. The manual now says so.

Reading `host/deal`, `collective/dealing.go`, `relay/shares.go`, `transport/parties.go`, the calendar and the diversions gave no other lead that held up. These were followed:

| Suspicion | Why it fails |
| --- | --- |
| A chunk is diverted after it was sent, and so added twice | `Send` only queues, and `Sending` marks it first. A sum also names its ranks, and an overlap aborts |
| The transport drops a waiting chunk, and `readdress` slices its nil head | It drops only those that are not `Lasting`, and a step's all are |
| A diverted chunk's `work` is never taken off `unheard` | Only broadcasts and reduces have any, and only all-reduces are diverted |
| A diversion changes a `Reproducible` sum's order | Its sums go up stars, which have no other ancestor |
| After a restart, one member has dropped a moved group's opening and another has not | An opening names its view |
| `Fetch` of a dealt group reads a nil layout | It recalls the layout first, and a closed job returns before it |
| `setSpan` never ends on a dead link | A pipe's time is capped at an hour |

## The tests that 015296bf and 905ddbff changed

- **The UDP link's six bytes: as strict as before.** Its frames have the same length as they had. Without the change the largest would exceed `MaxFrame`.
  But it also keeps a test passing that hangs on that length. With chunks 3, 6, 9 or 12 bytes longer, `TestAFallIsBelievedBeforeItsQueueHasBeenCrossed/4_lanes_180ms` believes 0.57 of the rate, where it wants 0.6.
  With 106, 206 or 216 more, which is about a real chunk with its headers, it believes six times the rate at the moment that it looks. 3 and 6 fewer pass. The test is lucky, and that is about speed only.
- **`secure`'s long route: as strict, at a limit that has moved.** It still tries both sides of the limit. The loss is real, and is only of CPU: a chunk whose route has 7 to 12 sites is now sealed whole at each hop.
  `BenchmarkHop` gave 1.1 to 1.3 µs a packet for that, against 0.34 to 0.42, on the busy machine. Such routes have six hops or more. `docs/wire.md` still said 12, and is mended.
- The changes to the tests of `relay` and `ways` assert what they did.

## Not checked

Calendars at their real sizes, and diversions or deals that real loads call for: all were forced. Dealt groups under PyTorch, `ErrorFeedback` and `Pin`. The parts that weights give.
More than five sites, or three hosts a site. Files that older releases wrote. Any promise of time: the check's judge excuses silences while the cores are full, and they mostly were.
