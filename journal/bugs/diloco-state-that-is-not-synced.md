# DiLoCo's sites ended with different models, with no fault

**Showed.** A buffer that began as `None`, a DTensor buffer or a module's extra state stayed each site's own. A buffer that grew crashed the first sync.

**Found by** an independent check of elastic jobs from Python.

**Cause.** `Common` listed the plain buffers once, and looked at nothing else.

**Fix.** Each sync compares the buffers' names and shapes with the first, and the digests of what is not synced. A change raises. Those digests are also compared among the sites.

**Turned down, or guessed wrongly.** To sync them they must be in the checkpoint, and `torch.distributed.checkpoint` refuses an earlier checkpoint that lacks a key.

**Cost.** Models whose extra state changes are refused, as those with FP8 scales there are.

**Test.** `python/tests/test_elastic_buffers.py`.
