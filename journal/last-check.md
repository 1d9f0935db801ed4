# An independent check, with copies and versions

A model that wrote none of the code recorded what clients sent and got while real processes failed under load, and held the record to each promise.
It concentrated on what has changed since 97d43fa2. The last runs are of 07be5000, and none is of a later commit.

**No sum, model, stream, copy or version was wrong, and no step had two outcomes.** One elastic job was lost outside the limits as they were then stated (find 1), and that is still open.
Three runs missed the 60 s bound on progress while they shared four cores (find 3).

## The promises

| Promise | Verdict |
| --- | --- |
| Streams are exact, or fail for a cause | held |
| A step has the right result and the same bits everywhere, or fails everywhere with its inputs intact | held, also at sites of 52 hosts, whose delegates share ticks |
| An abort has a cause | held, but for 3. The evidence is weak, since a silence is excused while the cores are full |
| Whatever has a path advances; a failed relay only delays | held on up to eight sites, but for 3 |
| The controller is optional | held |
| A relay's old, empty or full disk, or a loss of power, changes no answer | held |
| An elastic job has one membership, and a site catches up before it votes | held |
| Trials and the grace count exactly the members' inputs, and a late site gets the results | held |
| An elastic job is lost only for the stated causes | **broken** as stated at 7d852aaf (1). Held as stated now, which is weaker |
| PyTorch's sites have one model, that of one process | held, for DDP, FSDP2 and the grid |
| A write to the weights in a failed try is seen | **broken** by f00be76e (2), and mended |
| A copy that is confirmed is exact; otherwise its host is named | held |
| A file appears whole or not at all | held |
| A copy outlives outages and a receiver's restart, and can be run again after other faults | held, but for 4 |
| Nothing is written outside an offered folder | held |
| A subscriber gets all of one version, never an older one, and at last the latest | held |
| A confirmed copy outlives a loss of power; copies give way to steps; relays cannot read data | not checked |

## Finds

| | What happened | Now |
| --- | --- | --- |
| 1 | **A job lost.** Two sites, `MinSites` 2, seed 7102. One lost its first host and was left out. The other lost its second 1.2 s later. All got `ErrJobLost`, though the two hosts that lived had held every part | [**open**](bugs/left-out-site-gives-up-its-state.md); the promise now says so |
| 2 | **A weak guard.** The weights' new checksum was linear, so changes in high bits cancelled. Of 5,000 times that two zeros were set to 2, it missed 610 in float32 and 2,484 in float64. It missed no update of a whole tensor. No wrong model was seen | ee41765c went back to a CRC |
| 3 | No progress for 60 s, in seeds 7103, 7104 and the audit's 7501, where a step also passed its deadline. Each shared four cores with two other runs, at a load of 80 to 134. In 7103 a site's only relay was starved, which is a known issue; the others had no fault yet | probably the machine: each kept every promise in one more run, on cores of its own |
| 4 | A sender died with its relays. A copy to that name from another host was refused, as *another copy is writing* | open, and documented |
| 5 | One target was the source itself. It was replaced, so another target failed, visibly | open, and documented |
| 6 | A folder's place was taken by a link that led outside. Nothing left the offered folder, but the copy failed only at its end, and unclearly | mended, and rerun |
| 7 | A source file named `.braid-partial-*` is left out, with no error | since 5202c8bb only a folder is; documented |

## The runs

The machine's load was 36 to 220, on 32 cores. Every run is listed.

[The check by nonces](check-of-the-agreement.md) runs up to six jobs and two streams on each host, from Go.

| Commit | Seed | Sites | Faults | Commits | Verdict |
| --- | --- | --- | --- | --- | --- |
| 7d852aaf | 7101 | 4 | 128 | 738 | kept |
| 7d852aaf | 7102 | 3 | 76 | 3,540 | no rule broken, but find 1. One forged silence was not caught, so the check says that it cannot tell |
| 498bda04 | 7103 | 4 | 62 | 2,914 | find 3 |
| 498bda04 | 7103, alone | 4 | 71 | 3,186 | kept |
| 73977a75 | 7104 | 5 | 0 | 6 | find 3 |
| 73977a75 | 7104, alone | 5 | 69 | 4,131 | kept |
| 07393d7e | 7105 | 5 | 117 | 2,600 | kept |
| 07be5000 | 7106 | 2 | | | void: it was asked for 52 hosts a site, and could not start the fifth |
| 07be5000 | 7107 | 2 | 61 | 2,572 | kept |

Its judge is lenient about lost jobs, and excused find 1. So the 29 losses of elastic jobs were read, in all records but that of 7101.
In each, every member had lost a host, or most members their first.

| | Commit | Seeds | Faults | Commits | Verdict |
| --- | --- | --- | --- | --- | --- |
| audit | 73977a75 | 7501 | 0 | 33 | find 3 |
| audit, alone | 07393d7e | 7501 | 104 | 4,831 | all 21 rules kept, and 29 forged records caught |
| chaos | 7d852aaf | 7201 to 7204 | 145 | 2,690 | kept |
| chaos, with a grace | 8ac9651f | 7301 to 7306 | 222 | 4,305 | kept |
| the same on eight sites | 07be5000 | 7310 | 39 | 829 | kept |
| chaos | 07be5000 | 7211, 7212 | 76 | 2,821 | kept; one wait was 48 s |
| chaos, with a grace | 07be5000 | 7311, 7312 | 72 | 1,301 | kept |
| the lab, two sites of 52 hosts | 07be5000 | | 9 | 30 | all verified |

### Elastic jobs under drawn faults

Each rank logs the members and its state after every commit, and the judge works every state out again: bit for bit from Go, and from PyTorch on a sample of the weights, whose bits must also agree between sites.
The worst error there was 5e-7. Ranks, agents and sites are killed, also as they return; relays lose power or get old, empty or full disks; links fail. *Silences* last about as long as the patience, and aim at trials.
`MinSites` is 2. Hosts die at only one site in a bout, so no loss is excused.

| Commit | Seed | Client | Sites, ranks | With | Faults | Commits | Without some site |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 7d852aaf | 7401 | Go | 4, 2 | a grace | 33 | 240 | 163 |
| 8ac9651f | 7402 | DDP | 3, 2 | a grace | 17 | 396 | 368 |
| 2e3847be | 7403 | Go | 3, 2 | | 73 | 481 | 233 |
| 2bbe0349 | 7404 | Go | 4, 2 | silences | 121 | 273 | 114 |
| 54776ff8 | 7405 | FSDP2 | 3, 2 | silences | 97 | 380 | 188 |
| 07be5000 | 7406 | DDP | 3, 9 | the grid | 23 | 303 | 267 |
| 07be5000 | 7407 | Go | 5, 2 | a grace, silences | 105 | 238 | 174 |
| 07be5000 | 7408 | FSDP2 | 3, 2 | a grace, silences | 75 | 335 | 214 |

**No model was wrong and no job was lost.** After each bout all sites were members again within 13 s from Go, and 51 s from PyTorch, its launch included.

### Copies and versions

Five agents at four sites copy files and folders, while one publishes from Python and six processes subscribe. Senders, receivers, publishers and subscribers are killed, and agents paused.
Disks fill, partial copies are damaged, sources change by `write` or `mmap`, a second copy goes to the same name, and relays and links fail. A reader watches each destination meanwhile.

| Commit | Seed | Faults | During a copy | Copies confirmed | Failed, with a cause | Versions received |
| --- | --- | --- | --- | --- | --- | --- |
| fc039240 | 1 | 60 | 42 | 78 | 38 | 995 |
| 498bda04 | 2, over TCP | 60 | 51 | 85 | 39 | 998 |
| 07be5000 | 3 | 48 | 37 | 79 | 42 | 865 |

All that were confirmed or received were exact, and each copy that failed succeeded when run again. Seeds 1 and 3 also tried 27 odd destinations and 10 odd sources.

### Old bugs

On 07393d7e, 108 of 131 reproductions pass, against 109 before. None shows its bug again, but 23 show nothing:

- 14 panic as their rig starts an endpoint with no keys, three do not build, three of PyTorch fail in their set-up, one needs a GPU, and one seed no longer draws its faults.
- Of those that do not build, `chaos_judge_takes_a_dead_hosts_input` lacks an argument that 8df2c984 added. Adapted to that commit, it passes.
- `returning_machine_loses_the_job` could not tell. It then passed 56 runs of 61. In the other five, all on overloaded cores, it connected once the socket's file existed, but before the agent listened.

## Changes to fault tests and judges

| Commit | Change | Verdict |
| --- | --- | --- |
| 97d43fa2 | The planted early vote's hook moved | as strict: the judge is the same, and the bug now happens |
| 97d43fa2 | Every third chaos seed got a grace | **not as strict**: those seeds excused late sites, and owed no progress without a site. Undone by cc3a5e99 |
| cc3a5e99, c5cfc300 | The grace is a flag, and `make chaos` also runs it | as strict as 9d5efc6, with more runs |
| 8df2c984 | `--sites` | as strict: up to five sites nothing changes. Larger clusters get less work |
| a5ad63ff | A replaced process may hear late of an old founding | as strict on results, since any commit in that founding fails. It excuses only that joining |
| 7231ae70 | A late site that gives up its step has lost its state | **not as strict**, but right by promise 5. Until that site's next commit, its mark also excuses aborts and a loss. Seed 511675 no longer needs it, on 7d852aaf |
| a7fa5686 | A replaced host's seat may be given up | **not as strict**, but right: it excuses only what promise 5 demands |
| af3c29aa | The lab waits once for a member that died (undeclared) | as strict: that member's results were already left out |
| 8e82aef9 | The objects' judge, and the outage test | the judge is stricter. The test was **not as strict**, with no bound on what is fetched again |
| f88c3aab | That test counts bytes written | as strict on resuming: each byte is written once. Reads may be twice the size, where they were 1.5 times |
| 7534fbf0 | A test of an object's speed counts fewer of the bytes (undeclared) | **not as strict**: its first form would fail, with 3.58 copies against 3.45. It has no faults |
| a073d31b | A simulated fault became a unit test (undeclared) | **not as strict**, though the old test passed. a6b04ba4 restored it. The storms' draws are the same |
| 9fba95a4 | An error's text is matched less fully (undeclared) | slightly looser; it has no faults |
| 3a37c25b, 8d0daf3d, 355fb71e, def2acc4, 5a68e9cc, fd061ac6, 4e6804ee, 5202c8bb, 97c49829, 0cabcad0, 479d35c4 | New cases, arguments or names | as strict |

## Not checked

- Real loss of unsynced writes. Receivers' disks were in memory, and the order of a copy's syncs was only read.
- More than eight sites; GPUs; DiLoCo; the grid in a fixed job; versions from Go; offers that admit only some sites; objects of over 40 MB; speed.
- The two new judges, of elastic jobs and of copies, were not tried on forged records.
