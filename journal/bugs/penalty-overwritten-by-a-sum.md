# hsdp() overwrote the gradient of a penalty

**Found by** an independent check of the PyTorch client.

**Showed.** With `(penalty(weights) + loss).backward()`, gradients lacked all or part of the penalty's, with no fault and no error.

**Cause.** `.grad` was the input and the output of an asynchronous sum, and autograd added to it meanwhile.

**Fix.** Each sum is written to a tensor that autograd cannot reach. The caller's thread adds it to `.grad` as the pass ends, or in `settle()` if a signal or a doubt came first (`_steps/_sums.py`). Braid's threads never write to a gradient while a pass runs.

**Tried.** A first form added the sums only when `backward()` ended well. That lost them after a signal during the commit, or an elastic job's doubt, and an abort after `begin()` could not take them back. Making autograd wait for each sum was rejected: an elastic job's results come only with the outcome.

**Cost.** A second shard of gradients during a pass that adds to reduced ones.

**Test.** `test_a_penalty_on_sharded_weights_keeps_its_gradient`, `test_drawn_models.py`, and `test_penalties` on a GPU.

**Broken and mended.** An independent attempt to break the fix used `mean()` and `w @ w.T`, whose gradients autograd shards in other ways. Adding the local shards raised, or broadcast in silence. Such a gradient is now sharded as the sum first. It also read that outside a backward pass, on a GPU, nothing waited for the addition, so its stream is drained.
