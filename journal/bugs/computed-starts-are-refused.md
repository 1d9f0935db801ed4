# Random values that each site gives to load_state_dict() are refused (open)

**Found by** an independent attempt to break [the check of older checkpoints](older-checkpoint-frozen-or-unread.md), which caused it.

**Showed.** A script computes its first weights, with a seed for each site, or for each rank where sites have one. It loads them, and DDP's constructor raises `DivergedError`.

**Cause.** Values that are alike within each site, and differ between them, are also what checkpoints from a reader that Braid does not follow look like.

**Fix.** None. To let them pass lets such an older checkpoint pass too. The error gives the two lines that allow it.

**Why.** Take two runs in which each site has its own seed, and calls `load_state_dict({"w": torch.tensor(values)})`. In one, `values` is a list that the script has drawn. In the other it has parsed the same numbers from its site's checkpoint.
Every call to PyTorch, and every value, is the same. The second must be refused, so the first is.
The same holds where all ranks load one file and rank 0 alone loads another over it, or replaces the whole module from a file: nothing in a file of weights says which is the newer.

**Tried.** Values from `torch.randn()` could be told from those, by a kernel for `aten::lift_fresh` that sees what enters PyTorch from outside. [That breaks subclasses of `Tensor`](older-checkpoint-frozen-or-unread.md).
To let uncorrelated loads pass would let a site load another run's checkpoint, or rank 0 none.

**Test.** `test_each_site_may_load_random_values`, expected to fail.

**Also open.** An independent check found that a new model which each rank copies with `pickle` is refused too, as what is unpickled counts as read. No fix has been tried. `test_a_new_model_may_be_copied_by_pickle` is expected to fail.
