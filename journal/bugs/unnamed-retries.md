# Without `iteration(n)`, a retry kept what the failed try had done to the model

**Showed.** In a plain `except AbortedError` loop, BatchNorm was off by 0.05, and weights under a spectral norm by 0.0007. After an abort in SAM's second pass, the retry began from the moved weights. All ranks exited 0.

**Cause.** Only `iteration(n)` says where a try begins, so only it copied the buffers and sampled the weights.

**First fix.** For a DDP model, the first forward pass after a failure put the buffers back to where the gradients had last been clear. Nothing checked that guess. It was wrong when the failure came before
any backward pass, when several forward passes came first, when the try cleared its gradients half way, and when `zero_grad()` followed the forward pass. FSDP2 had no fix.

**Fix.** `_unnamed.py` serves both kinds of model, and the retry must bear the guess out, or the job is lost with the advice to call `iteration(n)`.

- The buffers go back to the start of the latest *run*: a forward pass that finds no gradients, and all that follow while they accumulate. The retry must begin with the same passes.
- If other passes have changed the buffers since the last update, the try may have begun among them. Then it would make more forward passes than were taken back, so one more is refused.
- If a call comes between a lone call's failure and the next forward pass, it may be the failed one repeated. The buffers stay, and the gradients must then go on accumulating.
- SAM's move looks just like an update by hand, which a retry must keep. They differ in that an optimizer steps afterwards, on the weights or on copies of them. So that step is refused.

| Not built | Why |
| --- | --- |
| Refuse every retry of a model with buffers | It stops the plain loop with BatchNorm |
| Refuse unless the run began at an update | It stops that loop after a step that a `GradScaler` skipped |
| Put the buffers back at the failure | Wrong for a script that repeats only a lone call |
| Know the repeated pass by its inputs | A retry may draw another batch, and SAM gives one twice |

**Wrong guess.** The first check only counted forward passes. Of 300 drawn loops 5 were wrong: in four a forward pass came between an update by hand and `zero_grad()`, and in one the counts agreed by chance.

**What stays.** [Two pairs of scripts](../limits.md#beyond-any-fix) that make the same calls.

**Cost.** A copy of the buffers in each iteration, two under DDP, and [a read of the weights](write-through-data-in-a-try.md) in each backward pass.
Some right scripts are refused after an abort, unless they call `iteration(n)`: one that updates a model both by hand and by an optimizer, for example.

**Test.** `test_unnamed.py`, where `spelt_loop_ranks.py` lists the loops that finish and those that are refused.

**Found by** [an independent check](../check-of-the-client.md), as R3 and R5.

**Missed at first.** An FSDP2 root with no parameters of its own had no hook, so no forward pass of such a model was seen, and its own buffers were not put back even by `iteration(n)`. The test's `bare` model is one.
