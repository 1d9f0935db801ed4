# Two models' gradients were averaged with each other

**Found by** an independent check of the PyTorch client.

**Showed.** Two towers with the same first weights ran in another order at one site. Every step committed, and the guard saw nothing.

**Cause.** Sums were matched by order and size. Only the order within one model was checked, and the guard's digests were swapped in the same way.

**Fix.** Models are numbered as they are wrapped, under DDP too. A step's label holds a digest of the models, units and parameters whose gradients it carries.

**Cost.** A wrong order loses the job, where it used to abort the step. Sites must run one release of the Python package. A copy of a DDP wrapper has no number.

**Test.** `test_models_that_sites_run_in_different_orders_are_not_summed`.
