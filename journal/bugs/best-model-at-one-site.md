# The Trainer loaded its best model at one site

**Found by** an independent check of other trainers.

**Showed.** With `load_best_model_at_end` and a disk for each site, `train()` returned different weights at the sites. With plain SGD, a site that lacked the checkpoint also trained from step 0 beside one that had resumed.

**Cause.** Only rank 0 saves, and nothing was compared outside a backward pass.

**Fix.** Rank 0 sends the tensors that differ. The Trainer and Lightning compare their step as training begins, and their weights as it ends.

**Cost.** A digest of the model at the end, and after each epoch with that option.

**Test.** `huggingface` and `lightning` in `trainer_ranks.py`.
