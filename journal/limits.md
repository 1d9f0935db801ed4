# The limits of the promises

In several places the documents promised less than [the README](../README.md#what-it-promises) does. Each such limit has now been removed, shown to be
beyond any fix, or listed as a known issue with its test. The arguments assume what the promises do: any machine may lose its memory and its disk at once, and silence proves nothing.

## Removed

| The limit | Now |
| --- | --- |
| A host's old process must have stopped | [It is fenced](bugs/old-process-loses-job.md), but for one known issue |
| A host that a spare replaced must stay out, and may be told *excluded* of a step that committed | [It is fenced too](bugs/replaced-host-returns.md) |
| A host in doubt is never told if the others have joined that name anew | [A closed job still answers](bugs/close-leaves-doubt.md) |
| A loss is said only once every site can be heard | [A silent site is not waited for](bugs/loss-never-said.md) |
| A site that falls 1 GiB behind may never get in | [It gets an error](bugs/overrun-for-ever.md) |
| A node trusts whatever list of revocations it finds | [Nodes hand it to each other](bugs/revoked-key-gets-back-in.md) |
| A validation pass must not be repeated after a doubt | [A script never sees a doubt](bugs/doubt-sends-a-script-back.md) |
| The check of the sum misses small errors, errors that cancel, and slices with infinities | [Every reduction is made twice](bugs/adder-errors-that-cancel.md) |

## Beyond any fix

- **A host in doubt is never told if every other endpoint has ended.** The outcome is then in no memory, and a host that has voted sees the same whichever it was. An agent [stays](bugs/agent-ends-too-soon.md) so that this takes a crash, or its timeout.
- **A fixed job is lost if most first hosts restart together and every survivor had voted.** That majority may have committed, or aborted on a deadline, and told its callers. The survivors see the same in both cases, so either answer could split the step.
- **An elastic job is lost if most first hosts restart together.** That majority may have left the survivors out, admitted other sites and committed more. To go on could make two pasts.
- **An old process is believed if every process that knew its successor has died too, or is cut off.** Nothing is left that differs from a run in which there was no successor.
- **A replayed step may commit at only some of a site's hosts if its first host dies.** It may die between telling one and the next. Nothing counts on that step, since every host of the site then fetches the state again.
- **Damage to `src` before Braid reads it, or to `dst` after Braid last does.** Braid cannot know what the caller meant to give, nor watch memory that it has handed back.
- **A processor that is wrong in the same way every time that it is asked.** Any check that it makes of itself can be wrong with it. The linear check catches most such errors, since it is other code.
- **A revoked key gets in where no node that can be reached has the newer list.** Those nodes are just as they would be had nothing been revoked.

## Not a broken promise

- A relay that loses power costs up to 8 s, and a loss may be said 30 s late. Both only delay.
- A lossy codec's error within its bound gives a result that is within the bound, and the same everywhere.
- A returning site may replay steps that it had committed. Its state has first been replaced, so the model is right.

## Still open

The rest are [known issues](../README.md#known-issues): [a ring of one-way links](bugs/ring-of-one-way-links.md), [a second job behind a partition](bugs/second-job-behind-a-partition.md),
[one of two members that decides alone](bugs/spare-beyond-a-split-lan.md), and [every site losing a host at once](bugs/every-site-loses-a-host.md).
