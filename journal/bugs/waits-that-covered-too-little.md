# wait() returned before coalesced messages and callbacks had ended

**Found by** an independent check of the clients.

**Showed.** An `irecv` inside `_coalescing_manager` wrote its tensor after the wait. A division that was chained to a call's future ran after `work.wait()`, where Gloo runs it before.

**Cause.** The first waited for a step, and messages are in none. The second waited for the result alone.

**Fix.** Both waits cover those. Coalesced messages alone no longer begin a step, which had needed every rank of the group.

**Cost.** None.

**Test.** `test_waits.py`.
