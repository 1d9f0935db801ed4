# Random values that each site gives to load_state_dict() are refused (open)

**Found by** an independent attempt to break [the check of older checkpoints](older-checkpoint-frozen-or-unread.md), which caused it.

**Showed.** A script computes its first weights, with a seed for each site, or for each rank where sites have one. It loads them, and DDP's constructor raises `DivergedError`.

**Cause.** Values that are alike within each site, and differ between them, are also what checkpoints from a reader that Braid does not follow look like.

**Fix.** None. To let them pass lets such an older checkpoint pass too. The error gives the two lines that allow it.

**Test.** `test_each_site_may_load_random_values`, expected to fail.
