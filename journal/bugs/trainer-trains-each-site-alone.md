# The Trainer with DeepSpeed trained each site alone

**Found by** an independent check of other trainers.

**Showed.** With `ddp_backend="braid"` and `deepspeed=`, each site made a world of its own, and exited 0.

**Cause.** The Trainer does not pass the backend on under DeepSpeed. Every trainer also uses a world that exists already, whatever it was told.

**Fix.** `TrainingArguments` makes Braid's world first. A trainer that is told "braid" refuses another world. One whose world lies in one site is refused if `BRAID_SITES` names several.

**Cost.** None. A script that names neither the backend nor the sites is the same as one that is meant for one site, and is not refused.

**Test.** `huggingface_with_deepspeed` and `another_world` in `trainer_ranks.py`. Training in that set-up needs a GPU, and has not been run.
