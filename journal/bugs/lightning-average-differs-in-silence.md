# Lightning's weight averaging left the sites with different models

**Found by** an independent check of [the fix that caused it](lightning-export-at-rank-zero-is-refused.md). 0.2.0 was silent too.

**Showed.** With `EMAWeightAveraging`, `fit()` returned different models and no error if the sites' decays differed, or their seeds did and averaging never began.

**Cause.** That callback copies its average over the model in `on_train_end`, which came after the last comparison.

**Fix.** The weights are compared again after that hook of `WeightAveraging` and of `StochasticWeightAveraging`.

**Not taken.** Comparing the averages beforehand would refuse one that is never copied. Comparing after all the hooks would refuse rank 0's export again.

**Cost.** One more comparison. Every rank must have the callback, and one that changes the model at a single rank must be listed after it.

**Test.** The `lightning` case of `test_with_a_disk_for_each_site_there_is_one_model_or_an_error` in `test_trainers.py`.
