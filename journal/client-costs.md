# The client's own costs

Six situations from public reports were slower, or took more memory, than on Gloo. Four are mended. Small calls keep the commit's price, and small frozen weights are still read in every pass.

## The figures

Two sites of one rank, 40 ms apart at 1 Gbit/s with two relays each, on three cores of a machine whose load was about 100. Three runs each, in turn with b3971682. Each row has one change at work, but "busy" has a little of the passes' too.

| Seconds | b3971682 | Now |
| --- | --- | --- |
| 4,000 messages of 1 kB | 1.98, 2.89, 1.73 | 0.98, 1.25, 1.08 |
| 10 messages of 16 MiB | 1.54, 1.52, 1.55 | 1.52, 1.52, 1.68 |
| `all_to_all` of 16 bytes | 0.108, 0.105, 0.105 | 0.087, 0.082, 0.083 |
| of 8 MiB | 0.164, 0.152, 0.198 | 0.165, 0.166, 0.162 |
| `all_gather_object` of a float | 0.162, 0.155, 0.154 | 0.115, 0.110, 0.111 |
| of 4 MiB | 0.217, 0.212, 0.240 | 0.168, 0.162, 0.183 |
| `barrier`, which has not changed but for its spans | 0.070, 0.070, 0.068 | 0.075, 0.068, 0.072 |
| 4,000 parameters, 8 passes: the training thread's CPU | 1.38, 1.25, 1.42 | 1.15, 0.98, 1.21 |
| 100 MB of small frozen layers, 8 passes: the same | 0.72, 0.71, 0.80 | 0.55, 0.55, 0.63 |
| a DDP step of 1 MB | 0.108, 0.097, 0.123 | 0.109, 0.093, 0.110 |
| beside a busy thread | 0.34, 0.42, 0.34 | 0.28, 0.30, 0.20 |

By the reports' own scripts, once each: a message's CPU when 12,000 wait went from 1.47 ms to 0.08, a slow receiver's growth from 642 MiB to 93, and the shared memory after one large broadcast from 400 and 800 MiB to none.

## A bound on a fast sender

Only the last was built. The others lost by argument.

| Way | Why not |
| --- | --- |
| a send waits for its receive, as on Gloo | a round trip for each message, and ranks that both send first would deadlock, which they did not in the last release |
| the receiver stops reading | an agent that is being restarted waits until its streams have been read, and breaks them if that takes too long |
| credit of 64 MiB | it limits a prompt receiver too, to 2.7 Gbit/s at 200 ms |
| **the receiver reads on, and asks for a pause** | what is in flight comes on top of the bound |

No fixed bound is safe: the receiver may wait for the sender through a barrier, a third rank or a file. So the room doubles for each 3 s in which nothing is taken, and there is none to keep while the receiver waits on that sender.
The cost is that a receiver which takes nothing for 12 s may hold 1 GiB, and that 1 GiB of blocking sends before a barrier take at least 12 s.
The first version did not wake a held send when its own agent stopped, and that restart hung. A test has it.

## A busy thread

Each call into PyTorch, and each handing over, gives up the GIL, and then waits the switch interval of 5 ms for it. The threads are what makes a signal harmless, so they stay, and the interval is 0.2 ms while a step is open.
That is a setting of the whole process, so it is put back in between. No other value was tried. Covering `uninterrupted` and the checks after a pass's commit took a step from 0.167, 0.187 and 0.228 s to 0.188, 0.156 and 0.172, where Gloo took 0.177, 0.165 and 0.151.
That (21937b83) was taken out again: it took a lock on the main thread, where a signal can leave it held, and the tests hung until it was gone.

## Memory

Dropping a segment would not do: the agent maps only 256, and a periodic large call would use them up. So pages are freed in place, after a GPU has let go of them. That has not been run on a GPU.
The agent does not fault such pages in ahead a second time. What that costs the next large call was not measured.

## Weights

`iteration(i)` had already stopped reading them. What was left in each pass was a walk of all modules, two slow weak methods for each parameter, and a bytewise comparison of up to 32 MiB of frozen weights.
That comparison stays, by words and on kept views. It alone tells a forward pass's write through `.data`, which ranks may differ in, from anyone else's, which stops the run.

**Left:** the guard reads every frozen weight six times or so in each of its first two iterations. With 1 GiB and 8 passes those took 15 and 13 s on crowded cores. NumPy's `dot` gave the same digest in 0.45 of the time.

## Small calls

At 100 ms, a step of nothing takes 0.16 s with two relays a site, and 0.21 and 0.31 in turn with one. Gloo's barrier takes 0.10. The delays are the start, [the vote and the acceptance](fast-commit.md), and for a lone relay a round trip to have a second note.

- **A barrier that returns before its commit** was not built. It would let a replaced run, or ranks in different iterations, go on to write a checkpoint. Nor would a loop of them gain, as steps are taken one at a time.
- **Objects** took two commits, and take one. The call is known by its stack, since a wrapper would miss a name that one rank had imported earlier.
- **An all-to-all** sends up to 16 KiB in all with its sizes, even when it is large. The count of queued calls had to go ahead of its second half too, or it would have taken the same trip.

| At 100 ms, once each | Before, one relay | Now, one relay | Now, two relays | Gloo |
| --- | --- | --- | --- | --- |
| `barrier` | 0.30 | 0.23, by the turn that its median fell on | 0.19 | 0.10 |
| `all_gather_object` | 0.53 | 0.33 | 0.23 | 0.20 |
| `all_to_all_single` | 0.32 | 0.22 | 0.18 | 0.10 |

With one relay two of them stay over twice Gloo's time. A site that had noted a commit could say so unasked, which should save one of the five delays.
