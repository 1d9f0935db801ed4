# The machine's memory vouches for a cluster's only relay

**Each write leaves a mark on the relay's disk and in its machine's memory. A job that nobody else can vouch for believes a life that found the two alike.**
The code is `panel/anchor.go`, `runstore/anchor.go` and `naming/vouch.go`.

## The problem

A restarted relay may have [lost a fence with its disk](lone-disk.md). With one relay nobody could say that it had not, so any restart [lost the jobs](bugs/only-relay-restart-loses-jobs.md).

## What no rule can do

We first guessed that the hosts know enough, since they are alive. They know their own run's history, and nothing of a run that was founded while they heard nobody. Compare two cases:

| | The hosts hear nothing, while |
| --- | --- |
| A | the relay stops, and starts with its disk |
| B | it stops, and its disk is copied; it starts, and a new launch commits steps and dies; it stops, and starts with the copy |

The old hosts have seen the same in both, and the relay's disk has the same bytes. In A they should go on, and in B they must not. So a rule that is right in both needs one of three things:

1. **B's launch cannot begin** until the old processes agree or are seen to end. After a loss of power it would then wait for ever. And a launch on an empty disk knows of nobody to ask.
2. **A clock.** Launches wait for a time after each start, even on a new disk, and jobs bear only outages shorter than that.
3. **Something that does not go back with the disk.**

## Options

| | Why it lost |
| --- | --- |
| Believe a disk that has the run's record | Any old disk fools it (`SAME_COPY`, 1,480 states) |
| A mark of a clean stop, or a token that the stopping relay gives the hosts | B fools it (`CLEAN_STOP`, 209,352 states), and a backup of a stopped relay is the usual kind. It would not cover a crash |
| The file's inode number and times | Not built. They catch `cp`, but a snapshot of the volume brings them back |
| 1 or 2, above | Not built |
| **A mark in `/dev/shm`** | Chosen. It covers stops and crashes of any length, asks nothing of the disk, and delays no launch |

## The rule

The relay moves the anchor after a write and before its answer (`LATE`, 238 states). It clears it before it grants from memory what a restart would lose (`UNSAVED`, 6,395).
A disk that is one write ahead of the anchor counts, since a kill between the two leaves it so.

A life that finds its mark takes the last life's number plus two, and any other draws its own. Panels already list lives, so no message and no record changed, and a host that missed several restarts can still tell.

`naming/model/anchor.pml` lets the relay start with any disk that it ever had, be killed between any two steps, fail its writes and reboot. The rule holds for three lives (191,749 states) and for four (1,009,847), with up to four writes.

Only a job that would otherwise be lost uses it, and only a cluster's only relay writes the file. Larger clusters keep the rules of [lone-disk.md](lone-disk.md), and so do not rest on the assumption below.

## What stays

| Case | Outcome | Why |
| --- | --- | --- |
| The machine reboots, or the relay gets a new container or machine | The jobs are lost, and are told at once | Nothing is left that does not go back with the disk, so this is A and B again |
| The disk is old or empty | Likewise | The anchor shows that something is missing, and not what. Not built: an anchor that holds the records themselves, which would make some of these safe |
| The relay runs on another machine, a job is launched again there, and the relay comes back to the first, which has not rebooted and has the file as it was. The old processes heard nothing throughout | **Not safe:** they go on (`ELSEWHERE`, 2,434 states). The successor is told that it is lost, so the two never commit in one life | The first machine has seen exactly A. Another `/dev/shm` on one machine counts as another machine. This is a new assumption, and the promises list it |

It is the same if another relay has taken its place meanwhile. [The cluster file's revision](bugs/anchor-outlives-a-stand-in.md) catches that, and a move to another address, if the first machine is given the new file.
The file's inode number and times in the anchor would catch a restored backup, but not a file that was left behind, and were not built.

## What building it changed

- **A relay whose disk was slow to open lost the job all the same.** Stalled hosts asked the blank life for promises, which cleared the anchor. A promise counts only beside an acceptance in the same life, so it no longer does.
- **The move asks about the voters that it is about to list,** and not the last that were heard. Otherwise a later life could vouch for a move to the blank one. That was found by reading.
- **The first planted bug for a stale anchor was never caught** in 450 seeds, which only filled the disk: founders do not count a fence in memory. It takes a relay that starts with no disk at all, and the seeds now draw that.
