# Lightning's `fit()` raised if rank 0 exported the model in `on_train_end`

**Found by** an independent check of the Python package. 0.2.0 ran the script.

**Showed.** Rank 0 loaded its best checkpoint, or cast the model to half, in that hook. Every site then raised `DivergedError`, though they had trained one model.

**Cause.** The last comparison was in the strategy's `on_train_end`, which Lightning calls after the callbacks' and the module's.

**Fix.** It comes before all three, as under Hugging Face's Trainer. So such a hook cannot hide a difference either. What it does to the model is the script's own, as after `fit()`, but for [Lightning's own averages](lightning-average-differs-in-silence.md).

**Test.** The `lightning` case of `test_with_a_disk_for_each_site_there_is_one_model_or_an_error` in `test_trainers.py`.
