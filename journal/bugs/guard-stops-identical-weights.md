# The guard stopped ranks that had frozen different layers

**Found by** an independent check of the PyTorch client.

**Showed.** `DivergedError` in the first pass, with identical weights.

**Cause.** Digests were laid out by each rank's own `requires_grad`.

**Fix.** Every parameter has one place, and samples go by what was trained as DDP was made.

**Cost.** 16 bytes for each parameter in a comparison.

**Test.** `test_ranks_may_freeze_different_layers`.
