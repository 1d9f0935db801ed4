# The limits of the promises

In several places the documents promised less than [the README](../README.md#what-it-promises) does. Each such limit is to be removed, shown to be
beyond any fix, or listed as a known issue with its test. The arguments assume what the promises do: any machine may lose its memory and its disk at once, and silence proves nothing.

## Removed

| The limit | Now |
| --- | --- |
| A host's old process must have stopped | [It is fenced](bugs/old-process-loses-job.md), and [no timer has a part in that](bugs/spare-beyond-a-split-lan.md) |
| A host that a spare replaced must stay out, and may be told *excluded* of a step that committed | [It is fenced too](bugs/replaced-host-returns.md) |
| A host in doubt is never told if the others have joined that name anew | [A closed job still answers](bugs/close-leaves-doubt.md) |
| A host in doubt is never told if the others have closed their endpoints | [Their relays keep the outcome](bugs/doubt-outlasts-the-endpoints.md), of [an elastic job too](bugs/elastic-doubt-outlasts-the-endpoints.md) |
| A loss is said only once every site can be heard | [A silent site is not waited for](bugs/loss-never-said.md) |
| A site that falls 1 GiB behind may never get in | [It gets an error](bugs/overrun-for-ever.md) |
| A node trusts whatever list of revocations it finds | [Nodes hand it to each other](bugs/revoked-key-gets-back-in.md) |
| Under PyTorch: no reentrant checkpoints, and no `wait_all` in a pass | [Both work](bugs/rules-for-pytorch-scripts.md) |
| A validation pass must not be repeated after a doubt | [A script never sees a doubt](bugs/doubt-sends-a-script-back.md) |
| An elastic job is lost if every member loses a host | [It is mended from what is left](bugs/every-site-loses-a-host.md), but for a known issue under PyTorch |
| An elastic job is lost if most first hosts restart together | [Not if `MinSites` shows that nothing can have committed](bugs/lost-though-nobody-could-go-on.md) |
| The check of the sum misses small errors, errors that cancel, and slices with infinities | [Every reduction is made twice](bugs/adder-errors-that-cancel.md) |
| Damage to `src` before its slice is added, or to `dst` after the vote, is unseen | [Both are hashed at the ends of the step](bugs/faulty-host-unseen.md) |

## Beyond any fix

Independent readers agreed with these, unless it says otherwise. Wider forms that they refuted have been fixed, or are known issues.

- **A host in doubt is never told if every other process has crashed.** The outcome is then in no memory, and a host that has voted sees the same whichever it was. An agent that can [stays](bugs/agent-ends-too-soon.md).
  It is the same if the others ended, at their callers' wish, while they could reach no relay; or if every relay that heard of their [will](bugs/elastic-doubt-outlasts-the-endpoints.md) has restarted with no other in reach that had it.
  And since a silent host may return at any time, a relay of finite memory must drop some will that is still wanted: ours do after 256 newer ones.
- **A fixed job is lost if most first hosts restart together and every survivor had voted.** That majority may have committed, or aborted on a deadline, and told its callers. The survivors see the same in both cases, so either answer could split the step.
- **An elastic job is lost if most first hosts restart together, and they could have reached `MinSites` without the survivors.** They may have left those out and committed more. To go on could make two pasts.
- **An old process is believed if every process that knew its successor has died too,** relays included. Nothing is left that differs from a run in which there was no successor. Where relays remember, it is [a known issue](bugs/old-processes-wake-together.md).
- **A replayed step may commit at only some of a site's hosts if its first host dies or is replaced.** It may go between telling one and the next. Nothing counts on that step, since every host of the site then fetches the state again.
- **Damage to `src` before Braid first reads it, or to `dst` after it last does.** It reads them as the step's first and last acts. It cannot know what the caller meant to give, nor watch memory that it has handed back. That `dst` is handed back at a doubt, unchecked, is by design and not of necessity.
- **A processor that errs alike in a sum and in every check of it.** To the other hosts, a wrong partial sum is the right one of another input, which only that host has seen. Its own checks, however many, run on that processor.
- **A revoked key gets in where no node that can be reached has the newer list.** Those nodes are just as they would be had nothing been revoked.

These follow from [making relays the witnesses](bugs/spare-beyond-a-split-lan.md), and an independent reader agreed with all but the last, which came later. A and B are the first hosts of a job's two members.

- **If B goes together with half of its relays, either A waits, or B must in another case.** Run 1: they have died, and a successor of B runs beside the other half. Run 2: B's half of the relays is well, the other half has died, and all of A's site has restarted.
  Run 3: B's site has split; A sees run 1; then all of A's site restarts and the successor dies, and B sees run 2. If both go on, run 3 has two pasts. A waits, and says for which relays.
- **A job of two is lost if B restarts, and the relays of both sites forget before B could vouch for their new lives, most of A's at once,** and no other site's can be reached. In run 1 that is all. In run 2, A was first cut off and replaced, B went on, and then A's successor was cut off. Nothing that A can reach differs, and in run 2 it must not decide.
  Relays that are only silent are waited for. A life that A never heard of in time, say behind a cut, counts as forgetting.
- **A sole member waits if more than half of its relays fall silent at once,** and no other site's can be reached. They may have died, or have a successor beside them which sees only that the rest have.
- **If all of a sole member's relays restart at once, and no other site's can be reached, either it is lost or it may commit after a successor.** In run 1 that is all. In run 2 it was cut off, a successor founded a job beside those relays
  and ended or was cut off, and then they restarted. It sees the same in both. [It is lost](bugs/sole-member-loses-every-relay.md).
- **Founders wait for a site that has been out of reach since before more than half of any one founder's relays started, and of which no mark tells.** In run 1 the cluster is new, and that site is down. In run 2 the job grew to it, the founders' sites lost power,
  and they have come back behind a partition. They see the same. Taking the site out of the cluster file says which it is.
- **A founder waits for a silent host that had a seat in a job of its name which is not known to have ended, unless a spare is named for that very host.** It may be dead, or paused with the only state, and then a founding is a second job. `Join` names it.
  That is shown only where no relay saw its end. [It waits where one did too](bugs/founder-waits-for-a-crashed-host.md), by choice.

These were added later. The first two show only that one of two things must be given up. Which is a choice, and is listed as a known issue.

- **If a fixed job's host restarts along with every relay in reach, either the job is lost or an old process may be believed.** In run 1 that is all. In run 2 the survivors were first cut off and replaced, and their successors committed and died. [It goes on](bugs/relays-forget-a-successor.md).
- **If a fixed job outlives any host's restart while either of two relays is dead at each site, an old process may be believed.** Run 1: relay 0 is dead at both sites, and B restarts. Run 2: relay 1 is, and A restarts.
  Run 3: both relays 0 and the old B are paused, and run 1 is played. Then all of that dies, they wake, and B sees run 2. Either one of the first two must stop, or the third has two pasts. [They go on](bugs/relays-forget-a-successor.md).
- **Where `MinSites` shows that they could not, an elastic job is still lost with most first hosts in three cases.**
  *Every survivor had voted:* as for a fixed job, above.
  *A relay of a survivor's site has restarted:* while the survivor was cut off, another process may have taken its seat by way of that relay, committed with the others, and died with them. No living process differs from a run in which none did.
  *Some host is silent:* it may be the sole member of a later round, with no commit since, and in the other run it is idle. Were the survivors to go on and then restart, it would take their sites back at its older state, as it must where they have not gone on.
- **A site that is launched after its elastic run is over waits, under the same name, until its timeout.** In one run its launcher has brought it back too late. In another the user
  begins the next run there first, and at the others a minute later. Every process has had the same past in both, even if agents remember that the job was finished, and the second must wait. [It says why.](bugs/launched-after-the-end.md)
- **A caller that gives `ShareState` other bytes than its present state, just after `StateWanted` has asked for that, hands them on.** They are opaque: a stale state in one run is, byte for byte, the present one in another, where the last step changed nothing.
  Nor can it be refused because earlier requests went unanswered: a caller that shares only at every tenth step does the same, and must get its state through.
  [`ShareStateAfter`](bugs/state-dated-wrongly.md) takes the date from a caller that writes its state while steps go on.
- **Founders that restart begin a second job if no process that they can reach knows of the first:** its remaining first hosts are at sites that they do not list, and are cut off or paused, and every relay that answers, at every site, has restarted since it was told of them.
  All that they see is what they would in a new cluster with idle hosts, where a job must begin. [The younger ends when the two meet](bugs/second-job-behind-a-partition.md).
  So too if the first is a sole member at their own site, cut off with up to half of its relays, the rest have restarted since it told them so, and no other site can be reached. Where one can, that is [a known issue](bugs/relays-forget-a-successor.md).
- **A second run of one name joins the first if it lists the same first host wherever both have a site.** It has then been given, word for word, what a new or returning site of the first would be, and that must join.
- **A site that closes a job and joins its name again enters that job, if it takes another step and does not say `Finished`.** It sees the same whether its caller meant to come back or to begin the next. If the job then ends, one that meant to come back must get an error, and not a job at step 0.
- **A site whose first host has restarted cannot make a majority for a step that the others in it have voted on.** Its old process and the silent sites were a majority too. In one run they have committed, and in another aborted on a deadline. Those who can talk see the same in both. One that has not voted [aborts alone](../docs/promises.md#2-a-step-is-all-or-nothing).

These are [the guard's](bugs/drift-that-the-guard-misses.md), under DDP. The second is in the words of an independent reader, who refuted a wider form.

- **A frozen parameter, or an embedding's row, is no longer compared at a rank whose own forward pass has changed it.** PyTorch lets a pass write there what follows from that rank's inputs, which no other rank has, and DDP never makes it
  alike again. So any value that a fault leaves there is, in another run, what the script meant to leave. The first run must stop and the second must not. Buffers were always left out for this reason.
- **[An older checkpoint is not found before DDP's broadcast](bugs/older-checkpoint-under-ddps-broadcast.md) where the ranks hold just what a right script would have given them.** That is so if rank 0's site has loaded
  or read more often than all the others, which is how a script spreads one; or if the values are not known to come from a file, and differing seeds explain them. The same writes could have been of each site's own start.
  The sites then train one model, from the weights of rank 0.

These are of streams.

- **A stream's far end is not told that a whole machine has died.** Take a run in which it loses power, and one in which it is suspended at that instant, or its cable is pulled, and it comes back later than any given time.
  Until then it sends nothing in either, so every other process sees the same. The second must only delay the stream, so the first cannot break it. A caller that wants a limit sets a deadline.
- **A forwarded connection that was closed with full buffers is reset if its stall outlasts any allowance of memory.** Its end waits behind its data, so from another machine it looks like an open connection whose program is blocked.
  To keep the first alive the forwarder must keep reading, and for the second that takes memory without a bound. Ours allows 1 GiB and 4,096 connections. The far program gets a reset, as on a direct connection.

And these are of [a signal at one rank](bugs/one-rank-begins-again.md). An independent reader agreed with the first, and with the second for lone calls.

- **A `settle()` that only some ranks call, amid an iteration and outside any handler, aborts a step though they wanted only the count.** In another run they had a signal there, and the next call is the iteration's first again.
  Every rank has made the same calls in both, and the second must not commit. It is the same if the update was skipped, and the next call begins another iteration.
- **A script that goes back at one rank, against the count and with no `settle()` in its handler, is not found if it calls `settle()` just where all the others do, or nowhere,** and repeats only lone calls,
  or a pass before which every rank clears its gradients anyway. It makes the very calls of a right script that has gone on.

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

All the other limits are in [the README](../README.md#known-issues).
