# The limits of the promises

In several places the documents promised less than [the README](../README.md#what-it-promises) does. Each such limit is to be removed, shown to be
beyond any fix, or listed as a known issue with its test. The arguments assume what the promises do: any machine may lose its memory and its disk at once, and silence proves nothing.

## Removed

| The limit | Now |
| --- | --- |
| A host's old process must have stopped | [It is fenced](bugs/old-process-loses-job.md), but for one known issue |
| A host that a spare replaced must stay out, and may be told *excluded* of a step that committed | [It is fenced too](bugs/replaced-host-returns.md) |
| A host in doubt is never told if the others have joined that name anew | [A closed job still answers](bugs/close-leaves-doubt.md) |
| A host in doubt is never told if the others have closed their endpoints | [Their relays keep the outcome](bugs/doubt-outlasts-the-endpoints.md), of a fixed job |
| A loss is said only once every site can be heard | [A silent site is not waited for](bugs/loss-never-said.md) |
| A site that falls 1 GiB behind may never get in | [It gets an error](bugs/overrun-for-ever.md) |
| A node trusts whatever list of revocations it finds | [Nodes hand it to each other](bugs/revoked-key-gets-back-in.md) |
| A validation pass must not be repeated after a doubt | [A script never sees a doubt](bugs/doubt-sends-a-script-back.md) |
| The check of the sum misses small errors, errors that cancel, and slices with infinities | [Every reduction is made twice](bugs/adder-errors-that-cancel.md) |
| Damage to `src` before its slice is added, or to `dst` after the vote, is unseen | [Both are hashed at the ends of the step](bugs/faulty-host-unseen.md) |

## Beyond any fix

An independent reader agreed with these, and refuted wider forms of three, which are now known issues.

- **A host in doubt is never told if every other process has crashed.** The outcome is then in no memory, and a host that has voted sees the same whichever it was. An agent that can [stays](bugs/agent-ends-too-soon.md).
- **A fixed job is lost if most first hosts restart together and every survivor had voted.** That majority may have committed, or aborted on a deadline, and told its callers. The survivors see the same in both cases, so either answer could split the step.
- **An elastic job is lost if most first hosts restart together, and they could have reached `MinSites` without the survivors.** They may have left those out and committed more. To go on could make two pasts.
- **An old process is believed if every process that knew its successor has died too.** Nothing is left that differs from a run in which there was no successor.
- **A replayed step may commit at only some of a site's hosts if its first host dies or is replaced.** It may go between telling one and the next. Nothing counts on that step, since every host of the site then fetches the state again.
- **Damage to `src` before Braid first reads it, or to `dst` after it last does.** It reads them as the step's first and last acts. It cannot know what the caller meant to give, nor watch memory that it has handed back, as it does at a doubt.
- **A processor that errs alike in a sum and in every check of it.** To the other hosts, a wrong partial sum is the right one of another input, which only that host has seen. Its own checks, however many, run on that processor.
- **A revoked key gets in where no node that can be reached has the newer list.** Those nodes are just as they would be had nothing been revoked.

These two were added later.

- **A site that is launched after its elastic run is over waits, under the same name, until its timeout.** In one run its launcher has brought it back too late. In another the user
  begins the next run there first, and at the others a minute later. Every process has had the same past in both, even if agents remember that the job was finished, and the second must wait. [It says why.](bugs/launched-after-the-end.md)
- **A caller that gives `ShareState` other bytes than its present state hands them on.** They are opaque: a stale state in one run is, byte for byte, the present one in another, where the last step changed nothing.
  [`ShareStateAfter`](bugs/state-dated-wrongly.md) takes the date from a caller that writes its state while steps go on.

## Not a broken promise

- A relay that loses power costs up to 8 s, and a loss may be said 30 s late. Both only delay.
- A lossy codec's error within its bound gives a result that is within the bound, and the same everywhere.
- `Fetch` fails for a reduce-scatter, and where every peer has overwritten its `dst`. No live host then holds that result. It was never offered, and the error says what to do.
- A returning site may replay steps that it had committed. Its state has first been replaced, so the model is right.

## Known issues

[A ring of one-way links](bugs/ring-of-one-way-links.md); [a second job behind a partition](bugs/second-job-behind-a-partition.md); [a replaced host that decides alone](bugs/spare-beyond-a-split-lan.md);
[every site losing a host at once](bugs/every-site-loses-a-host.md); and [a loss that `MinSites` makes needless](bugs/lost-though-nobody-could-go-on.md).

## Not yet settled

Each of these is in the documents, and has yet to be removed, proved or given a test.

- A site that has restarted is not in the majority, and the reasons for more than six aborts are forgotten.
- Under PyTorch: `zero_grad()` after a failure, no skipped layers under FSDP2, wrapping DDP anew after a signal, reentrant checkpoints, `wait_all` in a pass, and `full_tensor()` on Gloo.
