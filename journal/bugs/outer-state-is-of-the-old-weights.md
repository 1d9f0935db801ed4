# DiLoCo's outer optimizer began with a state of weights that had been replaced

**Found by** an independent check of [the fix that caused it](diloco-outer-factory-is-called-again.md).

**Showed.** A script loaded weights after making `DiLoCo`, with an outer optimizer that copies its weights when it is made. The first outer step pulled them towards the random ones: a loss of 3.118 and not 0.055.

**Cause.** The first state was copied in the constructor, before the script or the first site had replaced the weights.

**Fix.** If the optimizer is made with a state and is not of `torch.optim`, whose first states never depend on the weights, the factory is called again before each fragment's first step, as in 0.2.0.
What it then makes shares its attributes with the first, so the script may set the rate through either.

**Cost.** Such a factory's other effects, such as making a scheduler, are repeated, as in 0.2.0.

**Test.** The `Lookahead` case of `test_a_script_may_keep_the_outer_optimizer_and_set_its_rate` in `test_diloco_rates.py`.
