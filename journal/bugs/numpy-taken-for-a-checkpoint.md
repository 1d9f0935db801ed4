# Random weights from NumPy were taken for different checkpoints

**Showed.** A script loaded `torch.from_numpy(matrix)` into an embedding, with random rows and a seed for each rank. DDP's constructor raised `DivergedError`, where Gloo broadcasts those of rank 0.

**Cause.** [The search for an older checkpoint](older-checkpoint-under-ddps-broadcast.md) took any memory that PyTorch had only borrowed for a file's. It also took ranks with one seed of PyTorch's to have drawn the same, whatever NumPy's was.

**Fix.** Borrowed memory is a file's only if it is mapped from one, as by safetensors. NumPy's global generator is part of a rank's seed once it has been seeded or used, which its position alone does not show. Values of unknown origin do not count if the ranks of
every site that has several differ in them.

**Cost.** A read of `/proc/self/maps` for each borrowed tensor that is loaded. Sites of one rank and one seed that load values from an unseeded generator of their own still get the error, with its advice: they
look just like sites that have read different checkpoints with `pickle`. A checkpoint that NumPy has read now counts as [one that PyTorch was not seen to read](../limits.md#beyond-any-fix).

**Test.** `what_the_broadcast_is_for_still_works` and `a_checkpoint_that_is_copied_by_hand_is_found` in `place_ranks.py`; for what must still be found, `mapped` there.

**Found by** an independent tester of the clients.
