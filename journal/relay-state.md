# What a relay keeps on disk

Each relay keeps the runs of jobs in one bbolt file, and never drops one. If it cannot write, it goes on in memory over what the file has, and its votes count as an empty relay's.
We chose this because a relay must neither forget a fence nor stop a job for the sake of its disk.

## The problem

Relays kept notes in memory. Restarts lost them, so a replaced process could commit: eighteen tests were expected to fail.
The notebook also [dropped everything when it was full](bugs/finished-jobs-wipe-the-relays.md), and knew of far sites [only by a filter](bugs/new-job-waits-for-a-site-that-never-had-it.md).

## The library

| Option | Outcome |
| --- | --- |
| `go.etcd.io/raft/v3` v3.7.0 | It assumes that a voter's storage never goes back. With one of three voters reset, it committed two values at one index. Its timer uses `crypto/rand`, which spoils seeds |
| the old notes, on disk | With notes that survived perfectly, eight of the eighteen were cured, three became waits, and seven were unchanged |
| **`go.etcd.io/bbolt` v1.5.0** | Transactions and ordered keys, with no thread of its own. The acceptor is ours, and runs on a map in the simulator |

bbolt trusts its file. A power cut can damage one that is being created, so we create it under another name. A bad page makes it panic, which can be caught.
But a page that leads to itself exhausts the stack, and a false length the heap, and those end the process at every start. So the store walks the pages itself before bbolt does.

- We thought that 600 drawn damages had covered it. Fuzzing found two more in four minutes: a branch's key made longer, which only a later write showed,
  and a free list that claimed 17 billion pages, for which bbolt asked for 137 GB as it opened the file.
- The first draft caught panics round the whole transaction. A bug of our own would then have passed for damage, and one question could have emptied every relay of a site.
- To take a sound file for a damaged one is as bad. 15,000 drawn transactions, with the file opened again after each, gave no false alarm.

## A disk that fails

| Option | Why not |
| --- | --- |
| refuse what cannot be saved | Every panel has a voter at every site. One full disk at a site of one relay would stop every launch and move |
| begin a new life, empty, in memory | Any number of empty disks is safe for a decree, but not for fences. Disks fill together, and then all would forget that a run had ended. A sole member would be lost too |
| memory over the disk, voting as usual | A restart then makes an old disk, and two of those fork a run |
| the same, with a new copy for each run that it votes on | If all disks are full while a host is down, no listed copy is left, and the job is lost for good |
| **the same, but an unsaved vote names no copy** | Checks, claims and moves go on, and nothing is forgotten. If most disks are full, a change of view waits, and goes on when they mend |

We argued that a hung disk may simply be waited for, as a paused relay is. [That was wrong](bugs/hung-disk-stops-jobs.md): its relay still forwards, so its site is never left out.
A write is now given up after 2 s, or twice what the last one took, up to 30 s. Reads come from the kernel's cache meanwhile.
A read that hangs is still waited for. To give that up is to be empty, and relays that share their storage would all be so at once.

A sound disk is never probed, so steps sync nothing. `statfs` and `access` find most trouble before a write does.

## Catching up

A relay cannot tell that its disk is old, so it pulls in every life. It takes facts and no votes, so a pull can do no harm, and no step waits for it.
One source is enough if that has caught up itself; otherwise it takes three, so that two empty disks do not settle for each other.

Pulling only at a start [was too little](bugs/relay-misses-a-run-or-its-end.md). We could have pulled again after a pause, and when a site comes back, but one lost frame has the same effect and no sign.
Every relay should come to know the same ends, so each keeps a sum of their hashes, and sends it to two others every 3 s. That one rule covers every cause.

Wills were first put in their runs' records. Hosts already read them in rows, so instead the relay that takes a will saves it, and shows it again after a restart.

## Size and time

Real processes, two sites of two relays 4 ms apart, 16 jobs at a time, on three cores of a busy machine:

| Finished jobs | File | The relay's peak memory | Median founding |
| --- | --- | --- | --- |
| 10,000 | 0.7 MB | 28.5 MB | 61 ms |
| 50,000 | 3.0 MB | 31.8 MB | 62 ms |
| 100,000 | 6.0 MB | 33.3 MB | 67 ms |

Memory still crept by 50 bytes a job, which is about what the file grows. Its pages are mapped, and are given back to the kernel only every 64 transactions; we did not check that this is all of it.
A prototype measured 100,000 crashed runs at 42 MB for two sites, and 423 MB for 32.

With notes in memory the same foundings took 12 to 29 ms. In virtual time the claim adds 2 ms and a sync. We suspected the disk, but in memory it was 60 ms against 75.
A trace showed no timer either: claims took 3 to 20 ms, and each message 5 to 12 ms on a link of 2.

**A fresh cluster** was slower to found its first job: 3.5 to 5.0 s against 2.4, with six sites of six relays. Lanes that were coming up lost pulls, which then backed off, and founders waited for their last relay.
Now a page goes back by its request's route, which alone took the slowest relay from 1.1-1.5 s to 1.0 in the simulator. The first retries do not back off, and a claim needs only one relay that has caught up. Together: 2.6 to 3.0 s.
Three later pairs of runs, in turn on a busy machine, gave 22.7 to 23.4 s of relays' CPU, against 21.5 to 23.6 with notes in memory.
