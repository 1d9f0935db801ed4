# DiLoCo compared checkpoints only by their rounds

**Showed.** A first round's checkpoint was overwritten by the random weights of a site that had none, and its iterations were skipped all the same. Ranks whose checkpoints were of different iterations trained together, and then hung every site.

**Found by** an independent check of elastic jobs from Python.

**Cause.** Round 0 tied with having no checkpoint. The iteration was never compared, and outlived the model that it belonged to.

**Fix.** Any checkpoint is preferred to none, under `Elastic` too. A site whose ranks differ in their iterations takes the common model, and logs that. Whenever it takes that, its iteration and its schedule go to the round's start.

**Turned down, or guessed wrongly.** Going on from the later of the ranks' iterations needs no going back, but the site would enter the step early.

**Cost.** Such a site trains the round again. If it loaded its scheduler before making `DiLoCo`, that cannot go back, and the site stops with an error. Its ranks keep inner optimizers of different ages, which Braid never sees.

**Test.** `test_a_checkpoint_of_the_first_round_is_preferred_to_none` and `test_ranks_with_checkpoints_of_different_iterations_begin_the_round_again` in `python/tests/test_diloco_returns.py`.
