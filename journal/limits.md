# The limits of the promises

In several places the documents promised less than [the README](../README.md#what-it-promises) does. Each such limit is to be removed, shown to be
beyond any fix, or listed as a known issue with its test. The arguments assume what the promises do: any machine may lose its memory and its disk, and silence proves nothing.

## Removed

| The limit | Now |
| --- | --- |
| A host's old process must have stopped | [It is fenced](bugs/old-process-loses-job.md), and [no timer has a part in that](bugs/spare-beyond-a-split-lan.md) |
| A host that a spare replaced must stay out, and may be told *excluded* of a step that committed | [It is fenced too](bugs/replaced-host-returns.md) |
| A host in doubt is never told if the others have joined that name anew | [A closed job still answers](bugs/close-leaves-doubt.md) |
| A host in doubt is never told if the others have closed their endpoints | [Their relays keep the outcome](bugs/doubt-outlasts-the-endpoints.md), of [an elastic job too](bugs/elastic-doubt-outlasts-the-endpoints.md) |
| A host in doubt is never told after 256 later wills | [Relays keep them all](bugs/old-wills-are-dropped.md) |
| Each relay that is added is a bad disk | [Any number may be added](bugs/added-relays-fork-a-run.md) |
| A loss is said only once every site can be heard | [A silent site is not waited for](bugs/loss-never-said.md) |
| A site that falls 1 GiB behind may never get in | [It gets an error](bugs/overrun-for-ever.md) |
| A relay can speak for the others | [It speaks for itself alone](bugs/relay-hides-a-run.md), of a run that had no founder of 0.2.0 |
| A node trusts whatever list of revocations it finds | [Nodes hand it to each other](bugs/revoked-key-gets-back-in.md) |
| Under PyTorch: no reentrant checkpoints, and no `wait_all` in a pass | [Both work](bugs/rules-for-pytorch-scripts.md) |
| A validation pass must not be repeated after a doubt | [A script never sees a doubt](bugs/doubt-sends-a-script-back.md) |
| An elastic job is lost if every member loses a host | [It is mended from what is left](bugs/every-site-loses-a-host.md), but for a known issue under PyTorch |
| An elastic job is lost if most first hosts restart together | [Not if a survivor has not voted](bugs/lost-though-nobody-could-go-on.md), since no view is hidden from the panel |
| An old process is believed once the relays have restarted, or if all wake together | [Disks remember](bugs/relays-forget-a-successor.md), and [every step asks them](bugs/old-processes-wake-together.md) |
| A sole member needs half of its relays, and is lost if all restart | [It needs one](bugs/elastic-job-waits-for-relays.md), and [one disk](bugs/sole-member-loses-every-relay.md) |
| The check of the sum misses small errors, errors that cancel, and slices with infinities | [Every reduction is made twice](bugs/adder-errors-that-cancel.md) |
| Damage to `src` before its slice is added, or to `dst` after the vote, is unseen | [Both are hashed at the ends of the step](bugs/faulty-host-unseen.md) |
| An old disk that is the only voter is believed | [A second relay must vouch](bugs/restarted-relay-is-the-only-witness.md) |
| Founders may hear no relay which knows | [Any two claims share two disks](bugs/launches-that-share-no-relay.md) |
| `dst` is unchecked after a doubt | [`Resolve` checks it](bugs/dst-unchecked-after-a-doubt.md) |
| A site without the checkpoint joins the wrong one of two loops | [It needs `epoch=`](bugs/wrong-loop-or-run.md) |
| After an abort, a script that goes back cannot be told from one that goes on | It needs `iteration(n)` |

## What agreement assumes

[The promises](../docs/promises.md#what-agreement-assumes) have four assumptions. In each, two runs look the same to those who must act, and one of them has a single fault, which must not stop a job.

- **Two bad disks.** Of three voters, X and Y accept a successor. Then X is put back to an older copy, Y is wiped, and an old process asks all three. It sees what it would had nothing been accepted, X only restarted, and Y lost its disk.
  An old disk cannot tell that it is one. To doubt two restarted voters in place of one would only move the limit to three, and no job would change its hosts after a rolling restart.
  Two empty disks cannot fork a run, but can bring an ended one back. In run 1 both relays of a fixed job on two sites are wiped, and it goes on. In run 2 founders fenced it there first.
- **A lifeline that something else has closed.** A relay that saw a process's lifeline end is believed. If something between them closed it, and at every site that process's run hears only relays that the founders could not, it goes on.
- **A site that is put back whole,** with every cluster file and disk, to before the other sites were added. It sees what a new cluster of one site would, and that must be able to launch.
- **A cluster's only relay that goes to another machine and comes back** to the file that it left. See below.

A relay that is taken out of the cluster file is taken to have stopped. In run 1 it is dead, and a launch must be able to go on. In run 2 it runs beside the old processes, cut off with them, and they have the old file.

## Beyond any fix

Independent readers agreed with these, unless it says otherwise. Wider forms that they refuted have been fixed, or are known issues.

- **A host in doubt is never told if every other process has crashed.** The outcome is then in no memory, and a host that has voted sees the same whichever it was. An agent that can [stays](bugs/agent-ends-too-soon.md).
  It is the same if the others ended, at their callers' wish, while they could reach no relay; or if every disk and every relay's memory that had their [will](bugs/elastic-doubt-outlasts-the-endpoints.md) is lost.
- **A replayed step may commit at only some of a site's hosts if its first host dies or is replaced.** It may go between telling one and the next. Nothing counts on that step, since every host of the site then fetches the state again.
- **Founders that all share no state are not compared.** Braid sees the same as in an elastic job that has none, and to wait or refuse would stop that job.
- **Damage to `src` before Braid first reads it, or to `dst` after it last does.** It reads them as the step's first and last acts. It cannot know what the caller meant to give, nor watch memory that it has handed back.
- **A processor that errs alike in a sum and in every check of it.** To the other hosts, a wrong partial sum is the right one of another input, which only that host has seen. Its own checks, however many, run on that processor.
- **A relay that denies what it has stored can give a run two histories, where a job must go on by its word alone.** No signature can show that nothing was signed. In each case run 1 has only crashes, whose processes never return, so a wait would not end, and a refusal would lose a job whose state is whole.
  Nothing that is written helps, since the liar's is the only disk that both sides reach. [What hosts could still prevent](bugs/relay-denies-its-vote.md) is a known issue.
  - *A job on one site* hears one of its relays, which has never restarted, say that it has no fence. In run 1 that is true, and the others have died. In run 2 they are cut off, founders have fenced them all, and it lies.
  - *Of a panel of three,* one is silent, and one says that it has accepted nothing. In run 1 the first has died. In run 2 both accepted a successor, and the second lies.
  - *Of five sites with one relay each,* two are silent, and a third's hosts have restarted and its relay says that it has accepted nothing. In run 1 the two have died. In run 2 those three chose a successor, and that relay lies. No independent reader has checked this one.
  - *In a cluster of three relays,* founders hear two say that the name has no run. In run 1 the third has died. In run 2 it is cut off, it and the liar granted a claim, and the other never heard of that. A launch has no state to lose, but to wait for all three would break promise 3.
  - *The first host of a job on one site has restarted,* and its one live relay says that it has no note of a commit. In run 1 there was none. In run 2 that host committed on the liar's word.
- **A revoked key gets in where no node that can be reached has the newer list.** Those nodes are just as they would be had nothing been revoked.

These follow from [keeping views and names at the relays](names.md).

- **If relays fail along with a host, some job must wait.** Two sites have two relays each. Run 1: relay 0 dies at both, and B restarts. Run 2: relay 1 does, and A restarts.
  Run 3: both relays 0 and the old B are paused, and run 1 is played. Then all of that dies, they wake, and B sees run 2. Either one of the first two must stop, or the third has two pasts. Both wait, and name the relays.
- **A job is lost if more than half of its panel's disks are wiped while a host is down.** They may have accepted a successor, whose processes committed and died. Nothing that is left differs.
- **A launch waits while all but one of the last run's sites have silent relays, and none of that run's processes is known to have ended.** So after a loss of power, one dead relay stops the relaunch of a job on two sites, or on one.
  Sites A and B have two relays each, and B0 is silent. Run 1: it is dead, and so are the old processes. Run 2: it is paused, and they are cut off. Founders see the same in both; say that they go on. In run 2 they then die with A1 and B1, A0 loses its disk, and the rest come back.
  The old processes see what they would in run 3, which has no launch, and in which only relays have failed. There each site has a live relay, so by promise 3 the job must go on. It then does in run 2, with one bad disk. Nothing that founders write helps, since no disk that they reached is left. On one site it takes no bad disk.
  So either this launch waits, or the job of run 3 does. [The launch was chosen](lone-disk.md#who-waits), since it has no state to lose.
- **A job waits while it needs two relays whose disks have hung since they started.** In one run their files have its fence, and in another not. To go on would be to believe two bad disks, and to give up would lose a job whose files are whole.
- **Founders wait for a site that their relays' disks have never reached.** In run 1 the cluster is new, and that site is down. In run 2 the job grew to it, and the founders' sites have been wiped behind a partition. Taking the site out of the cluster file says which it is.
- **A founder waits for a silent host that had a seat, unless a relay saw it end or a spare is named for it.** In one run it is dead. In another it is paused, and has the only copy of committed steps, which a new run would give up for good. `Join` names it.

These are of what callers mean, and of restarts.

- **A site that is launched after its elastic run is over waits, under the same name, until its timeout.** In one run its launcher has brought it back too late. In another the user
  begins the next run there first, and at the others a minute later. Every process has had the same past in both, even if agents remember that the job was finished, and the second must wait. [It says why.](bugs/launched-after-the-end.md)
- **A second run of one name joins the first if it lists the same first host wherever both have a site.** It has then been given, word for word, what a new or returning site of the first would be, and that must join.
- **A site that closes a job and joins its name again enters that job, if it takes another step and does not say `Finished`.** It sees the same whether its caller meant to come back or to begin the next. If the job then ends, one that meant to come back must get an error, and not a job at step 0.
- **A site whose first host has restarted cannot make a majority for a step that the others in it have voted on.** Its old process and the silent sites were a majority too. In one run they have committed, and in another aborted on a deadline. Those who can talk see the same in both. One that has not voted [aborts alone](../docs/promises.md#2-a-step-is-all-or-nothing).

These are [the guard's](bugs/drift-that-the-guard-misses.md), under DDP. The second is in the words of an independent reader, who refuted a wider form.

- **A frozen parameter, or an embedding's row, is no longer compared at a rank whose own forward pass has changed it.** PyTorch lets a pass write there what follows from that rank's inputs, which no other rank has, and DDP never makes it
  alike again. So any value that a fault leaves there is, in another run, what the script meant to leave. The first run must stop and the second must not. Buffers were always left out for this reason.
- **[An older checkpoint is not found before DDP's broadcast](start-of-ddp.md) where the ranks hold just what a right script would have given them.** The sites then train one model, from the weights of rank 0, as on Gloo.
  *Each site has its own seed, and copies by hand values that a reader which Braid does not follow gave, or that the script computed; and they are unrelated to those of rank 0.* In one run they are each site's random start, and in the other its checkpoint.
  To refuse both would refuse every script that seeds each site. What still passes is listed as [a known issue](bugs/older-checkpoint-frozen-or-unread.md).
- **Two right starts are refused, since each is just like a wrong one.** *All ranks load one file, and rank 0 alone loads another over it:* the second is the run's checkpoint in one run, and an older one in the other.
  *Each site gives `load_state_dict()` values of its own, made from a list or an array:* [they were drawn in one run, and read in the other](bugs/computed-starts-are-refused.md). The error gives the two lines that allow either.

These are of [a PyTorch script that does not say where it is](positions.md). Each wrong script makes the very calls of the right one beside it, and Gloo and NCCL, which match calls by their order, cannot tell them apart either.

| Right | Wrong | What tells them apart |
| --- | --- | --- |
| Every rank calls `all_reduce(a)`, then `all_reduce(b)` | One catches an exception of its own after the first, and begins again: `all_reduce(a)` twice. With 1 and 10 on three ranks, Gloo gave 3 and 21, for 3 and 30 | `iteration(n)`, or `settle()` in the handler |
| Every rank calls `zero_grad()` before each of two passes | One begins again, in silence, after the first | the same |
| A script with no DDP or FSDP2 model and no optimizer begins again, and clears its gradients | It does not clear them, which is no call of Braid's | nothing |
| Every rank calls `iteration(0)` again, for a retry | One has left the epoch, and means the next one's first | a name of its own, as `(epoch, 0)` |
| A rank goes on after a failure, and first receives the message that the failed try was sent | It means that `recv` for the new iteration's message | a tag for each iteration. To refuse it would refuse the script that follows the reference |

These are of streams.

- **A stream's far end is not told that a whole machine has died.** Take a run in which it loses power, and one in which it is suspended at that instant, or its cable is pulled, and it comes back later than any given time.
  Until then it sends nothing in either, so every other process sees the same. The second must only delay the stream, so the first cannot break it. A caller that wants a limit sets a deadline.
- **A forwarded connection that was closed with full buffers is reset if its stall outlasts any allowance of memory.** Its end waits behind its data, so from another machine it looks like an open connection whose program is blocked.
  To keep the first alive the forwarder must keep reading, and for the second that takes memory without a bound. Ours allows 1 GiB and 4,096 connections. The far program gets a reset, as on a direct connection.
- **A cluster's only relay loses its jobs when its machine reboots.** In run 1 it comes back with its disk. In run 2 the hosts hear nothing while it starts, a later launch commits, and it comes back with a copy of that disk. Nothing that is left differs. A wait at each launch could tell them apart, but only for outages shorter than it.
- **A replaced run goes on if that relay served its successor on another machine, or another relay did, and it comes back to the first** with the state and the cluster file that it left, before that reboots. The old processes must have heard nothing throughout. They and the first machine then see only a restart, which must not lose the job.
  Version 0.2 was safe here, since it lost the jobs at every restart. [The options](only-relay.md).

## Not a broken promise

- Under PyTorch, a script that leaves out `zero_grad()` after a failure, skips other layers than its peers under FSDP2, or does not wrap DDP anew after a signal [gets an error](bugs/rules-for-pytorch-scripts.md).
  `full_tensor()` on a GPU crashes inside Gloo, with or without Braid.
- [Compiled autograd](bugs/compiled-autograd-never-commits.md) and [DDP's built-in FP16 hook](bugs/builtin-fp16-hook.md) are refused.
- A forwarder with a client on another machine [may exit with an error though nothing was lost](bugs/remote-upload-is-cut.md).
- A relay that loses power costs up to 8 s, and a loss may be said 30 s late. Both only delay.
- A lossy codec's error within its bound gives a result that is within the bound, and the same everywhere.
- `Fetch` fails for a reduce-scatter, and where every peer has overwritten its `dst`. No live host then holds that result. It was never offered, and the error says what to do.
- A returning site may replay steps that it had committed. Its state has first been replaced, so the model is right.

## Known issues

All the other limits are in [the known issues](../docs/known-issues.md).
