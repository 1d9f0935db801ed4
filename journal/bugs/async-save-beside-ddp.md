# `dcp.async_save` on the world ended a DDP job

**Showed.** `async_save_beside_ddp`: a mismatch, with no fault.

**Found by** the independent checks before this round.

**Cause.** Only `hsdp()` gave other threads steps of their own.

**Fix.** So does wrapping a model in DDP. `begin()`, `commit()` and `settle()` act on the calling thread's steps.

**Cost.** Every rank must make a call from the training thread, or every rank from another.

**Test.** `other_threads_have_steps_of_their_own` in `retry_ranks.py`.
