# A retry kept part of what the failed try had changed

**Found by** an independent check of the PyTorch client.

**Showed.** After an outage, the documented loop moved a momentum encoder twice, updated twice the buffers that had begun empty or as `None`, and put back a cache without the length that an attribute kept for it.

**Cause.** Braid put back buffers of an unchanged shape, checked only trained weights, and assumed that nothing else had changed.

**Fix.** Buffers and attributes go back together, with their containers' contents (`_contents.py`). A change of any weight, hook, child or helper object loses the job.
Drawn scripts then showed that a model sharded across sites was found only at its first all-gather, after a root with no parameters had run. It is now found as that root's first pass begins.

**Tried.** Refusing every changed attribute was rejected: `spectral_norm`, and any module that keeps its last loss, set one in each pass.

**Cost.** Each named iteration reads the frozen weights and copies the attributes. State outside the model is still unseen.

**Test.** `test_model_state.py` and `test_drawn_models.py`.

**Broken and mended.** An independent attempt to break the fix found that it had lost sight of a TorchScript module's buffers, and missed a module in a plain list and a helper's tensor. The first two are put back, and the last refused. It also measured 1.4 s an iteration for a dict of a million entries. Tables of scalars are no longer walked in Python, but are still copied.
