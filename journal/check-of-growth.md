# A check of the new sum, the merge through links, and the anchor

An independent check of what came after bfd7c2bb, up to 7f1cb6cd. **The anchor let a replaced run commit in two ways that nobody had listed.** No sum was wrong, and no file was lost.

## What did not hold

| | Outcome |
| --- | --- |
| [The only relay runs for a while as another user](bugs/anchor-of-another-user.md) | Fixed |
| [Another relay takes its place, and gives it back](bugs/anchor-outlives-a-stand-in.md) | Fixed, unless it comes back with the cluster file that it had. The assumption now says so |

Both were shown on real processes, where the old process committed ten more steps after its successor. With the fixes it commits none, and is told that the job is lost.
The model and the simulator missed them since each has one relay, and an anchor that can always be written. The simulated anchor still knows no users or revisions, and every simulated relay has one.

## The sum

| Tried | Result |
| --- | --- |
| The adder against bfd7c2bb's: 30,000 drawn sums, 24.5 million elements; portable, AVX2 and AVX-512; weights, shifts, subnormals, overflow, odd alignment | The same bits, but for NaNs' |
| The lossless codec: 60,000 drawn arrays between pages that cannot be touched, by all three sets of kernels; 147,174 damaged codes | The same codes, every bit back, and no stray access |
| 600 new seeds of the simulator, half elastic, with hosts' capacities made up anew every 200 ms and more jobs `Reproducible`: 7,976 faults, 5,939 commits, over 2,000 slices refitted in reproducible jobs | None failed |
| 29 drawn scenarios on real processes, with slow, stolen, paused and killed machines and bad links; elastic, with a grace, and on some sites | 25 verified all their 200 steps, with 157 faults drawn. Four stalled: see below |
| Chaos, at a load of about 90 to 240 on 32 cores: five runs, two with a grace; 195 faults, 5,357 commits | Clean |
| Chaos, at a load of 200 to 450, on three cores: six runs, 115 faults, 1,119 commits | Five broke the promise of progress, and none any other |

Frames' buffers and the acknowledgements of late packets were read, and run only by those. Relays' weights were only run.

### Stalls on starved processors

The four scenarios were among the largest, of 24 to 30 processes, and shared two cores with two other labs and a CI. None finished its first step in 90 s. In a chaos run under such load, lanes took most links to carry under 1 Mbit/s.
That looks like [the known stall](bugs/stalls-on-starved-processors.md), but was not traced.

- bfd7c2bb broke the same promise in one of two such runs, each beside one of the new build, which broke it in both.
- The three seeds that had failed (91001, 91002, and 92001 with a grace) were clean on a later build, with five cores and half the load.
- Two labs on one core, three times: bfd7c2bb's mean step was 3.7, 2.0 and 2.1 s. The new build's was over 30, 2.6 and 2.5 s.
- In the simulator, with every machine stopped for 70% of the time, a step took 1.235 ± 0.014 s before, and 1.201 ± 0.011 s now.

So real processes may bear starvation a little worse than they did. That needs an idle machine to settle.

## Copies

On real processes, 77 copies of 24 files went into one folder, and the receiver was killed in 59, 58 times with links in place. After each kill the files were all old or all new.
A reader opened every file 34,666 times with no error, and another program's file stayed. Six copies *from* the folder, while it had links, were refused, with a message that names only `now`. The manual now says so.

`amid_test.go` kills a merge at every point, and then copies from the folder, or over it by another destination. Both held. NFS and a loss of power were not tried.

## The rest, by reading

- **Twelve restarts of the only relay,** half by SIGKILL, did not stop a job on real processes.
- **A reboot must lose the jobs:** the argument holds for outages of any length. A wait at each launch would save only shorter ones.
- **A return from another machine:** it holds, but was too narrow, as above. The argument about five sites, in [limits.md](limits.md), is still unchecked.
- **6b6f6296** can only turn "unreadable" into a wait for the listed life's own sealed note, so it lets nothing more commit.
- **Keys that `init` certifies:** whatever it takes now, it took before, unless the key's heading names that very node and authority.

## The changes to fault tests

| Change | Verdict |
| --- | --- |
| d715871b | As strict for what stays. An upgrade across protocols is no longer tested, or promised |
| d32f3b40 | Stricter. The liar's unsigned questions now never parse, so only `signed_test.go` tests their refusal |
| 01e74dec | Stricter |
| b38da73f, 4afd30b8 | Stricter: the judge excuses a subset of what it did. Five tests now reboot, and demand what they did |
| 6e823579 | It drops a demand that was new since the release, and that a real relay with a sibling cannot meet |
| ae3c9d1d | Stricter for readers and kills. **One promise is weaker:** without an exchange, as on NFS, [a file saved over one of the copy's names at the last moment is lost if the copy then fails](bugs/nfs-rename-replaces-a-newcomer.md), even where hard links work. Drawn moves with no hard links may now end at the refusal |
| 597742cd | It was undone by a merge. Only scenarios' slow cards have the new window, and the old seeds' are as harsh as before |
| 3f63ed1d | It counted a lane that only said that it stood in. It must carry again, and does. The cases of many ports went with their subject |
| Tests that are gone | Renamed, replaced or without a subject, to judge by their names and commits. `TestAMachineCanHoldAStepBack` has no twin in its commit; it tested no promise |
