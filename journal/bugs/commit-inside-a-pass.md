# `commit()` inside `backward()` dropped gradients, or hung DDP

**Found by** an independent check of the Python client.

**Showed.** A layer that calls `begin()` and `commit()` was recomputed. Under `hsdp()` the layers after it never trained, with no error. DDP waited for ever.

**Cause.** The commit ended the step that held the pass's sums and futures. The pass's end delivers only those of the step that is then open.

**Fix.** Only a model's pass ends its step. Inside one, `commit()` waits for the results so far, and `abort()` has the pass raise at every rank.

**Tried.** An `abort()` that only asked for the abort hung a site of two ranks: one waited in `commit()` for the other, which waited in FSDP2's next reduce-scatter.

**Cost.** Such a commit's results are provisional until `backward()` returns.

**Test.** `test_a_commit_inside_a_models_pass_drops_no_gradient`.
