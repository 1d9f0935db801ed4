# `Elastic` refused an FSDP2 trunk with a DDP head

**Found by** an independent check of the PyTorch client.

**Showed.** "An attempt must run one backward pass that reduces gradients, not 2", though it ran one.

**Cause.** DDP waits for its averages as the pass ends, so the step was committed for it. FSDP2 reduces its last unit in a later callback, which began a second step.

**Fix.** Beside FSDP2, DDP gets its bucket back at once. The averages replace its gradients after the commit, as they always did.

**Cost.** None was measured. It was not run on a GPU.

**Test.** `test_ddp_trains_beside_fsdp` in `test_elastic_models.py`.
