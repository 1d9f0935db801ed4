# DeepSpeed, Megatron-Core and FSDP2 without hsdp() never compared weights

**Found by** an independent reading of the manual's caveats.

**Showed.** Sites with other seeds or checkpoints trained on with no error.

**Cause.** The guard rode only in the passes of DDP and `hsdp()`.

**Fix.** It runs before DeepSpeed's update and checkpoints, after Megatron-Core's reduction, and with FSDP2's own all-reduces. DeepSpeed's first broadcast is checked as DDP's is.

**Cost.** Half a percent of the time, as elsewhere. DeepSpeed's experts are not compared.

**Test.** `deepspeed` in `trainer_ranks.py`, `test_megatron_compares_the_sites_weights` and `test_weights_are_compared_without_hsdp`.
