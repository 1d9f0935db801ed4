# An older checkpoint passed DDP's constructor if it was frozen, or read in another way

**Found by** an independent check of other trainers, and drawn starts.

**Showed.** All sites trained on rank 0's older weights if those were frozen; if each site had its own seed and read with NumPy, pickle or `torch.jit.load`; or if rank 0 had loaded more often.

**Cause.** Only trained parameters were compared, only three readers were followed, and more loads passed for a newer checkpoint.

**Fix.** Two ranks that have both loaded a parameter must agree. All that `load_state_dict()` takes counts, unless it is a copy of a model of that process. The three other readers are followed, for copies by hand.

**Tried.** Refusing every difference would close the rest, but would refuse unseeded scripts, which most are. The first form hung `numpy.load()` in a forked worker, where it gave work to PyTorch's threads.

**Open.** A checkpoint that yet another reader gives, and that is copied in by hand under a seed for each site, is the same to Braid as a random start. `test_an_older_checkpoint_is_found_whatever_copies_it` is expected to fail.

**Cost.** A script is refused if all ranks load a base and rank 0 alone loads over it, or if each site loads random values that it has computed. The first form refused those under a seed for each rank too, and took a new layer's ones for a mask that had been read, as an independent check found. The error gives the two lines that allow it.

**Test.** `start_ranks.py`, and `copies_by_hand_are_compared_with_that_of_rank_0`.
