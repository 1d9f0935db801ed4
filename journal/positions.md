# A PyTorch script says where it is

**Decision.** `braid.torch.iteration(n)` begins every try, and each step carries `n` and its number since as its label. What Braid cannot place, it refuses.
The code is `_position.py`, `_tries.py` and `_passes.py`.

## The problem

Steps are matched by their order. A rank that goes back while others go on adds up unrelated tensors. The client used to infer where each rank was from its
optimizers' steps, its weights, and whether `settle()` was called inside an `except` block. Each independent check broke the last guess, and each repair added one:
437 lines in three files, and more in `sync.py`. Four scripts still got wrong sums: [with no optimizer](bugs/signal-with-no-optimizer.md),
[with two](bugs/signal-between-two-optimizers.md), [with a late `settle()`](bugs/late-settle-where-no-model-spans-the-world.md), and
[after a subgroup's failure](bugs/subgroup-retry-mixes-iterations.md). No guess can be right, as going on by the count and beginning again make the same calls.

## Options

| Question | Option | Result |
| --- | --- | --- |
| How to learn the position | Count the calls of `settle()` | Argued, not built. A signal may reach all ranks, on different sides of a loop's end |
| | A `with` block that ends in a vote | Not built. Two more wide-area delays in each iteration, and no upgrade of one line |
| | **A statement** | It cures only scripts that use it, so a call after `settle()` without it is refused |
| How to compare it | A small all-reduce in each step | The prototype's. It would slow a lone broadcast or barrier to a reduction's time |
| | **The step's label** | It goes with the vote, and adds no operation |
| Which steps to count | Those that committed | Wrong, on paper: ranks that leave out an aborted first call would be at step 0, with the rank that began again |
| | **Those begun** | Steps skipped behind a forward pass's do not count, since it is chance whether a rank hears inside that pass |
| Going back with several groups | Lose the job | The plan, which put the alternative at 100 lines. Scripts that used to work would have had no upgrade |
| | **A try fails in every group or in none** | A loop over the groups. The old form numbered each signal in the abort's reason; this needs no number, as a step that has timed out counts like any other |
| A group that this rank has yet to use | Abort its step at the first use | Built first, and dropped before it ran: ranks already in that call would hear only at the timeout, after any signal in a first iteration |
| | **Abort it at once** | [Another thread's first call](bugs/signal-meets-another-threads-first-call.md) must pass over that, at one empty step for each subgroup |

The prototype, on three sites:

| Script | Before | Unnamed | With `iteration(n)` |
| --- | --- | --- | --- |
| a signal with no optimizer, or a late `settle()` | wrong | error | right |
| a signal between two optimizers | wrong | error | error |
| a subgroup's retry | wrong | error | error; now right, if the world has a step to come |
| begins again in silence, with no model | wrong | [wrong, as on Gloo](limits.md#beyond-any-fix) | right |
| DDP, a signal amid accumulation | right | error | right |

## A label proves the position, and not the state

So some checks stay. Each only refuses, and none decides where a script is.

- **Ranks agree on whether they cleared their gradients.** Without this, the prototype gave wrong weights to a DDP rank that began again in silence. It is an all-reduce and no label, since a shard that is all zeros can say nothing.
- **They compare a sample of their weights.** A rank that a signal takes past its update goes on with the right `n`. The guard would find that only at its next turn, and the run may end first.
- **A try in which an optimizer has stepped, or the weights have changed, is not begun again.** All ranks would step it twice, and stay alike.
- **A site's ranks must have started as many of its own collectives** ([why](bugs/named-retries-left-state-behind.md)).
- **A try does not repeat an earlier one's message.** The first form refused any try that had sent one, and stopped two right scripts among the tests.

DDP's own broadcasts have one fixed label, since a rank that validates alone makes them an iteration early. Inside `join()` names do not count.

## Wrong guesses

- *The same `n` can simply drop FSDP2's held gradients.* A script that names each pass, or gives one name before each, would lose passes in silence. They are made void, so that only `zero_grad()` lets it go on.
- *The marks that show a `zero_grad()` while gradients are held served only the guessing.* With them gone, the very first drawn loop ended with a wrong model: one site began again in silence, and counted a held pass twice. They are back, on one parameter of each unit, with the optimizer's hook that lifts them.
- *Unused groups can be aborted last.* With two ranks at a site, one waited for its neighbour on the world, who waited for it in such a group. All are aborted before any is waited for.
- *Progress can be judged without optimizers.* An unnamed script that was stuck then took a hundred timeouts to end, and not three. Their steps are counted again, from the first failure on, for that alone.
- *This would remove about 400 lines.* The first form removed about 100, and the checks that an independent attempt showed to be needed added more than that. The prototype had only the first check, for DDP, and one group.

## Cost

Each `iteration(n)` copies a model's buffers and a sample of its weights. Global hooks on optimizers remain, each set only once it is needed, and none decides where a script is.
