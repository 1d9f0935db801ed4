# An older checkpoint passed DDP's constructor if it was frozen, or read in another way

**Found by** an independent check of other trainers, and drawn starts.

**Showed.** All sites trained on rank 0's older weights if those were frozen; if each site had its own seed and read with NumPy, pickle or `torch.jit.load`; or if rank 0 had loaded more often.

**Cause.** Only trained parameters were compared, only three readers were followed, and more loads passed for a newer checkpoint.

**Fix.** Two ranks that have both loaded a parameter must agree. All that `load_state_dict()` takes counts, unless it is a copy of a model of that process. The three other readers are followed, for copies by hand.
What is copied by hand from any other reader, or converted first, is known by its values: two checkpoints of one run are correlated, and two random starts are not (`_likeness.py`). That needs no patch.

**Tried.** Refusing every difference would close the rest, but would refuse unseeded scripts, which most are. The first form hung `numpy.load()` in a forked worker, where it gave work to PyTorch's threads.
A Python kernel for `aten::lift_fresh` sees every tensor that is made from a list or an array, and so every reader, for 1 µs each. But then `Subclass([1.0])` raises for any subclass of `Tensor`, in PyTorch 2.11 and 2.15.
Refusing a parameter that is equal in most elements, and not in all, would pass the test below. It would also refuse a pretrained embedding that gets one new random row, which is common.
The first form counted any difference. An independent check found two right starts that it refused: one seed on two kinds of processor, and `resize_token_embeddings()`. Differences below a thousandth of a parameter's mean magnitude now do not count.

**Open.** Under a seed for each site, such a copy is still [the same to Braid as a random start](../limits.md#beyond-any-fix) if it is of another run, or rank 0 has none, or under about thirty elements differ by that much, or most of what differs is random. `test_an_older_checkpoint_is_found_whatever_copies_it` is expected to fail.

**Cost.** A script is refused if all ranks load a base and rank 0 alone loads over it, or if each site loads random values that it has computed. The first form refused those under a seed for each rank too, and took a new layer's ones for a mask that had been read, as an independent check found. So is one that adds each site's own noise to weights that it has copied in by hand. The error gives the two lines that allow it. Where sites' starts differ, the constructor takes two more steps, with 4 KiB for each parameter.

**Also left.** Elements that differ by under a thousandth of their parameter's mean magnitude count as equal, so that one seed passes on unlike processors. Two checkpoints that close pass too, if they are copied in by hand.

**Test.** `start_ranks.py`, `test_an_older_checkpoint_is_known_by_its_likeness`, `test_random_starts_are_not_alike`, and `copies_by_hand_are_compared_with_that_of_rank_0`.
