# Going back by several iterations repeated messages and updates

**Closed.** [A fixed job no longer tries a step again](../run-once.md#fixed-jobs). The rest of this file is of the design before that.

**Found by** an independent check of the Python client.

**Showed.** A script had run ahead of a step that failed, and went back by `settle()`'s count. Six iterations received the messages of 0, 1, 2, 3, 2, 3.

**Cause.** Messages and optimizers' steps were forgotten whenever the iteration's name changed.

**Fix.** Those of the last 16,384 iterations are kept. An earlier name straight after a failure goes back over all since, and to repeat one of them then loses the job. An update is refused only if more of a sample of the weights are as the last step left them than as that update first found them. So weights that were put back, by any means, pass.
A write to every element, such as a decay by hand, leaves none equal, and passed for a load. So an update is also refused if clearly more than half of the sample is four times nearer to the later weights than to those of each iteration that the script has come to again.
The later weights are those that the last step left, with or without the change that the script made between the two steps before. Weights that were put back exactly are at no distance, and so cannot meet this rule.
Of 57,600 drawn rollbacks, with eight kinds of write and checkpoints of down to 4 bits, it refused none. Of 3,000 scripts that loaded nothing, and decayed, shrank or normalised their weights or added faint noise, it missed 2; the first rule missed every kind.

**Tried.** The first form asked a weight's version counter. An independent check found that `dcp.load()` and `.data` do not move it, so a right rollback lost the job, and that `clamp_()` passed for a load.
Two more forms were thought through, and not built. To require the very values would refuse a checkpoint of lower precision. To sample the weights as the failure is told would refuse a script that loads such a checkpoint and then aborts, and would miss a decay that comes before the step.

A write to every element still passes for a load if it is random and about as large as the steps that were gone over, or if under ten weights are sampled. With noise of 0.01, 362 of 600 passed. `test_nor_is_one_that_changes_every_weight`, which has one weight, is expected to fail.
Take a script that sets `w.data.copy_(x)` after each step, and goes back. In one run `x` is the later weights plus noise. In the other it is a coarse checkpoint plus noise, and happens to have the same values. Braid sees the same calls and numbers.
Nothing comes later that a wait could bring, and a disk would hold only what Braid has seen. To refuse both would stop every rollback of Langevin dynamics whose noise is drawn anew. Braid could still learn from a `load_state_dict()` or a reader that it follows, but their absence shows nothing.
A write that comes only every few steps passes too, though it is not random. An independent check did Lookahead by hand: after every fifth step it moved the weights half way back to a slow copy.
It aborted just after such a write, went back four iterations and loaded nothing. Four updates were made twice, with no error; an abort one iteration later was refused.
The rule foresees the script's write from the last gap between steps alone, which is empty four times in five, and this write is as large as the steps that were gone over. No fix has been tried, and the argument above does not show that there is none.
Only an iteration's first optimizer is looked at, and only 128 elements.

**Cost.** A script that rolls back over messages needs new names, such as `(restarts, i)`. Each named iteration keeps two such samples on the weights' device: 16 MiB in all, in float32.
The first rule [refused](right-rollback-is-refused.md) 5 of those 57,600 right rollbacks, where one or two elements equalled the later ones by chance. Each had a rounded checkpoint, or had unfrozen a layer meanwhile. To ask for more would pass a script that writes to nearly all of the sample.

**Test.** `an_iteration_is_not_begun_again` and `nothing_follows_a_failure` in `position_ranks.py`.
