# A DDP script that validated at one rank aborted, if the model had buffers

**Showed.** With no fault, `if rank == 0: ddp(x)` under `no_grad()`, and then more training, raised `AbortedError` at every rank. Gloo finishes.

**Cause.** Every rank makes the same calls, but that rank's broadcast of buffers falls in its validation pass, and the others' in their next training pass. The first was a step by itself, and the second shared the backward pass's.

**Fix.** The broadcast is always a step of its own (`Sync.take_apart`). Leaving the validation's step open instead would have let an abort put old buffers back long afterwards.
After a retry under `no_sync()`, DDP reorders its buckets once more, with a broadcast that the other ranks make before that of the buffers. A validation pass then makes it first too.

**Cost.** One more commit in each iteration of a DDP model that has buffers.

**Test.** `one_rank_may_validate_alone` and the case after it in `retry_ranks.py`.

**Found by** an independent tester of the clients; the retry, by an independent attempt to break the fix.
