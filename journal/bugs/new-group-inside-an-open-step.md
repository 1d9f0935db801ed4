# Making a group inside an open step deadlocks with an agent's restart

**Showed.** A DDP forward pass with a call in it, as SyncBatchNorm's, and then `new_group()`, while an agent was being restarted. All ranks waited until a timeout, and the run ended.

**Found by** an independent tester of the clients.

**Cause.** The old agent stays for the open step, and has stopped listening. The new group needs the next agent, and the step ends only after that.

**Fix,** in part. `new_group()` ends a step that a forward pass has left open, as a lone call does, at members and others alike.

**Open.** A step that the script has begun is its own to end. And only its members call `new_group(use_local_synchronization=True)`, so that cannot end a step either; nor can another thread's first call, which joins a job too.
The old agent would have to hand over a step that is under way.

**Cost.** One more commit, if a group is made between a forward pass and its backward pass. Braid patches one more function of `torch.distributed`.

**Test.** `test_upgrade_groups.py`, whose second is expected to fail.
