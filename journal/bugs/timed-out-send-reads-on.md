# A send that had timed out delivered other bytes

**Found by** an independent check of the PyTorch client.

**Showed.** `send` timed out in an outage, and the script used its tensor again. The receiver later got a mixture, with no error.

**Cause.** The mailbox's writer went on reading the caller's memory.

**Fix.** A message is copied as it is sent. Since one that has timed out may yet arrive, another with its peer and tag is refused.

**Tried.** Breaking the route was rejected: a signal ends a call too, and the store shares the route. Refusing repeats inside the mailbox would have stopped the store, whose questions all have one tag.

**Cost.** A copy of each message from a CPU.

**Test.** `test_timed_out_send.py`.
