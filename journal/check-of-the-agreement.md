# An independent check of the agreement

A model that wrote none of the code recorded what clients sent and got while real processes failed under load, and held the record to each promise.
The code changed as finds were mended, so each run gives its commit. No run is of a commit after the last one named here.

In 29 recorded runs, with 2,593 faults and 85,945 commits, **no sum, fetched state or stream was wrong.** A replaced run did commit, in five ways, and an old launch could end a live one (11, mended).
Of the five, three are mended (finds 3, 4 and 8). Two are left, and are within the stated limits (10 and 16). **The aim that no single fault and no documented operation stops a job is not quite met** (5, 9 and 17).

## The promises

| Promise | Verdict |
| --- | --- |
| Streams are exact, or fail | held |
| A step has the right sum and the same bits everywhere, or fails everywhere | held, but for one step that the judge could not place, in the job and run of find 16 |
| A failed relay only delays; whatever has a path advances | held, after 12, but for 2 and the limits below |
| The controller is optional | held |
| An elastic job has one membership, and a site catches up before it votes | held |
| A run has one history | held |
| A replaced run commits nothing new | held for jobs on several sites, and on one site of several relays, after 3, 4 and 8, and but for the open step (10). **Not for a fixed job on one relay (16)** |
| A replaced process stops alone | held, after 11 |
| A job goes on if a survivor had not voted | held, after 13 |
| An old, empty, full, read-only, damaged, slow or hung disk stops nothing by itself | held; the cure of 2 is not confirmed |
| `braid status` names such a disk | held for full, read-only, hung and damaged. Random damage sometimes raised nothing; it may have struck unused pages |
| A job survives a rolling restart of every relay, also while a host is down | held with kept disks |
| A job survives the replacing of disks and relays | **not always:** 5, 6, 9 and 17 |
| After a site or the whole cluster loses power, a job goes on or a relaunch starts | held, but for limits a and b |
| A wait names its relays | held in `braid status` and `Join`; not in an elastic step's abort (15) |
| A step commits only if all labels agree, in elastic and one-site jobs too | held |

## Finds

*Stage* means the root package's harness, in virtual time. All others were seen on real processes.

| | What happened | Now |
| --- | --- | --- |
| 1 | The lab refused `--relays=0`, so three runs did not start | mended, and rerun |
| 2 | One hung disk at a site's only relay stopped every job at the next restart of a relay or host, and every launch | said to be mended; rerun only at sites of two relays, which does not show it |
| 3 | **Two runs.** An only relay did not pull the fixed runs in which its site sat. After disks were replaced in turn, a relaunch found nothing, and the old run woke and committed 21 steps | mended, and rerun |
| 4 | **Two runs** (stage). A relay that slept through a relaunch never heard of it. With one empty disk and two relays down, the old run committed | mended, and rerun |
| 5 | Two sites of one relay. A relay was given a new id while a host was down, and the job was lost. 9d5efc6 went on | it waits; see 17 |
| 6 | Replacing every disk in turn while a host is down loses a fixed job. 9d5efc6 went on | the procedure says not to |
| 7 | A full disk at an only relay, and then a site's loss, makes three sites wait (stage). The error said to start a relay that was running | it still waits; the error was reworded, and not reread |
| 8 | **Two runs** (stage). Founders trusted fences that two full disks had not saved, since one delegate had quit. The relays restarted, and the old run went on | mended: the launch waits |
| 9 | With no fault, a sole member at a site of one relay was lost when the other site's disk, and 1 to 2 s later its own, were replaced | narrowed, and **seen again** at efe52f7e |
| 10 | A replaced run commits the one step that any of its hosts had opened, even at a host that calls `Begin` after the relaunch | by design, and the promise now says so |
| 11 | A launch that froze in or before `Join`, and woke, ended its live successor. 9d5efc6 went on | mended at the second try, and rerun |
| 12 | Voters were a site's five lowest ids, so one rack held them all. Its loss stopped a sole member, and with a host, fixed jobs. 9d5efc6 went on | mended for racks of consecutive ids, and rerun |
| 13 | A survivor voted after it had heard that most first hosts had restarted, while it waited for a sync, and so lost the job. The audit lost one, under overload; the stage showed this cause | mended; the same seed's episode passed |
| 14 | The audit demanded progress where promise 3 now allows a wait | its episodes were changed |
| 15 | In that wait, aborts named only the silent site | said to be mended; not rerun |
| 16 | **Two runs.** A fixed job on one site of one relay, whose disk was replaced before or soon after a relaunch. The old run woke and committed, once beside its live successor | **open**, within assumptions 2 and 3. A later change to `braid_relay_catching_up` was not run |
| 17 | The wait of 5 says to put the old relay back. Putting it in place of the new one does not help: the job then asks for the new one | **open**; running both was not tried |

Stated limits that were met:

- **a.** After a power loss, a job on one site cannot be launched again while one of that site's relays is dead, full or read-only.
- **b.** After a power loss, an elastic job cannot be launched on fewer sites until the others' hosts run or leave the cluster file (stage).
- **c.** A job on one site of one relay is lost if that relay's disk and one of its hosts go together.

## The runs

Each host runs up to nine jobs and two streams through the public API. Each attempt has a nonce from which its inputs are cut, so the judge works out every sum.
*Lost* counts jobs that were lost; in a run that is *kept*, each had a cause that the promises allow.
The runs shared six cores, and the machine's load was often 100 to 300. The judge excuses a silence while its cores are full, so its verdicts on the causes of aborts and exclusions are weak. Those on results and histories do not depend on time.

### The earlier check, unchanged

Thirty kinds of bout strike hosts, relays, links and the controller. A relay that it kills comes back empty.

| Commit | Seed | Sites x relays, lanes | Bouts | Faults | Commits | Lost | Verdict, or finds |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 70d7bc51 | 7101 | 4 x 3, blocked | 15 | 150 | 1,204 | 8 | kept |
| f2acfd7c | 7103 | 4 x 3, udp | 16 | 71 | 3,104 | 7 | kept |
| 52d5c9f8 | 7102 | 3 x 1 or 2, blocked | 20 | 86 | 3,906 | 10 | kept |
| 6ed7ec2a | 7104 | 5 x 2, udp | 19 | 179 | 3,956 | 5 | kept |
| 6ffdffe2 | 7105 | 5 x 2, udp | 18 | 122 | 2,510 | 0 | kept |
| b14cbf12 | 7106 | 4 x 3, udp | 16 | 77 | 3,611 | 5 | kept |
| efe52f7e | 7201 | 2 x 3, udp | 20 | 92 | 1,961 | 9 | kept |
| ce714de1 | 7202 | 3 x 3, udp | 15 | 109 | 2,047 | 11 | kept |
| 2f5fec00 | 7203 | 3 x 2, udp | 16 | 118 | 4,260 | 8 | kept |
| 3156e576 | 7204 | 3 x 2, blocked | 14 | 102 | 3,537 | 8 | kept |

### With bouts for the agreement

These add bad disks, at a restart and in use; rolling restarts; the power loss of a machine, a rack, a site and all; runs and launches that freeze, are replaced and wake;
relays that leave the cluster file and come back under new ids; jobs on one and two sites; and labels. Hung and slow disks are a delay laid over the store's commit.

| Commit | Seed | Sites x relays, lanes | Bouts | Faults | Commits | Lost | Verdict, or finds |
| --- | --- | --- | --- | --- | --- | --- | --- |
| f2acfd7c | 1 | 2 x 1, udp | 15 | 152 | 5,996 | 8 | kept |
| f2acfd7c | 2 | 2 x 1, udp | 15 | 139 | 6,619 | 26 | 2, 5, 9, 10; limits a and c |
| f2acfd7c | 3 | 2 x 1, udp | 4 | 35 | 85 | 6 | 3, 5, 6 |
| b8b05af7 | 4 | 3 x 1, udp | 15 | 157 | 5,015 | 12 | 5, 9, 10 |
| b8b05af7 | 5 | 1 x 2, udp | 5 | 49 | 4,884 | 12 | 11; then a hang that was the check's own |
| 26f651ca | 6 | 3 x 2, udp | 15 | 148 | 6,399 | 5 | limit a |
| 26f651ca | 7 | 2 x 2, udp | 2 | 28 | 659 | 0 | 11 |
| 26f651ca | 8 | 2 x 1, udp | 5 | 46 | 1,709 | 0 | 11 |
| 05613585 | 9 | 2 x 12, udp | 2 | 5 | 484 | 1 | 12 |
| 05613585 | 9 | 2 x 12, udp | 1 | 3 | 196 | 0 | 12 |
| 840fc6a5 | 9 | 2 x 12, udp | 1 | 2 | 96 | 0 | kept |
| 840fc6a5 | 9 | 2 x 12, udp | 1 | 3 | 108 | 0 | kept |
| 840fc6a5 | 11 | 2 x 1, blocked | 8 | 80 | 2,475 | 16 | 5, now a wait |
| 3f71a164 | 8 | 2 x 1, udp | 5 | 46 | 1,915 | 0 | 11, in two bouts of five |
| 3f71a164 | 15 | 1 x 3, udp | 14 | 147 | 2,839 | 16 | void for overload; its one wait named a relay, as in limit a |
| efe52f7e | 21 | 2 x 1, blocked | 17 | 166 | 7,478 | 8 | 9, 16, 17 |
| 2f5fec00 | 22 | 3 x 2, udp | 14 | 219 | 6,797 | 4 | 10 |
| 3156e576 | 23 | 2 x 1, blocked | 1 | 16 | 24 | 0 | kept |
| 3156e576 | 8 | 2 x 1, udp | 5 | 46 | 2,071 | 0 | kept |

The same bouts on 9d5efc6:

| Commit | Seed | Sites x relays, lanes | Bouts | Faults | Commits | Lost | Verdict, or finds |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 9d5efc6c | 3 | 2 x 1, udp | 4 | 44 | 180 | 2 | old runs committed; it kept the job of 5, and the fixed job of 6 |
| 9d5efc6c | 7 | 2 x 2, udp | 2 | 36 | 789 | 0 | an old launch committed, but its successor went on (11) |
| 9d5efc6c | 9 | 2 x 12, udp | 2 | 7 | 226 | 1 | kept (12) |
| 9d5efc6c | 9 | 2 x 12, udp | 1 | 4 | 99 | 0 | kept (12) |

### The project's own

| | Commit | Seeds | Faults | Commits | Verdict |
| --- | --- | --- | --- | --- | --- |
| chaos | b14cbf12 | 8101 to 8106 | 208 | 5,795 | kept; 8107 was stopped for time |
| chaos | ce714de1 | 8201 to 8203 | 124 | 3,014 | kept; 8204 was stopped for time |
| audit | 8d1a79a2 | 9101 | 3 | 1,005 | failed: 13 |
| audit | 195a0365 | 9101 | 92 | 3,502 | failed one rule of 21: 14, 15 |
| audit | 2f5fec00 | 9102 | 0 | 138 | void: beside three other runs, PyTorch's ranks did not start in 60 s |
| audit | 3156e576 | 9102 | 99 | 4,062 | kept, and it caught its 29 forged records |

On the stage, at f2acfd7c, about 265 seeds of one relay's fault followed by documented operations found only 2. About 320 of overlapping faults, with at most one bad disk, found nothing.
Finds 3, 4, 8 and 12 came from reading the code against its design, and not from drawn faults.

## The judge can fail

It has 21 rules, and caught each of 33 forged records. One forgery, a reset with no cause, was missed in a record whose twin processes excuse resets, and caught in another.
Its rule on replaced processes also fails on 9d5efc6, where that bug is known.

It was wrong four times, and was changed. It did not take a later process that had yet to join for a successor. It counted a loss that was told only to a replaced process.
It held one fault to the demands of the one before. And it counted the open step of find 10, which the promise allows; its older rule on commits still reports that step.

## Not checked

- Real loss of unsynced writes: the lab kills a process, and the kernel keeps what it wrote. Disks whose reads hang.
- More than five sites, or twelve relays at one. Steps of over 1 MB in the recorded runs. Clocks that jump. Lanes set to TCP, but for chaos's seed 8104.
- PyTorch clients under bad disks; systemd and Helm; mixed builds; 100,000 finished jobs; speed.
- Adding a relay on a further machine, or adding and removing sites.
- Of the changes to fault tests, only the chaos judge's quorum and parts of the simulator's judges were read.
