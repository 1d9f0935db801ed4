# After a signal, a rank whose model is on part of the world repeated a call to the rest

**Showed.** DDP on each half of four sites, with lone calls on the world. `signal_sends_back_half`: one half began its iteration again, and the other, which had gone on, began the next again. Every later sum mixed two iterations.
`settle_on_the_models_group`: after `settle(group)`, a repeated first call was summed with the others' second. Neither gave an error at the time.

**Found by** an independent attempt to break [the fix for a signal beside a second group](one-rank-begins-again.md), which had caused the first.

**Cause.** A rank that was sent back with every group was let off [the rule for a part of the world](retries-that-are-refused.md), as if all heard in one iteration. And `settle()` on such a part did not look at lone calls on other groups.

**Fix.** That rule holds in both cases, and `settle()` raises its refusal at once. An independent tester then found [three ways round it](signal-where-no-model-spans-the-world.md).

**Cost.** Such a signal ends the run with an error, even where all ranks happened to be in one iteration.

**Since replaced** by [`iteration(n)`](../positions.md), with which the script says where it is.

**Test.** `test_a_signal_beside_a_model_on_part_of_the_world_repeats_no_call`.
