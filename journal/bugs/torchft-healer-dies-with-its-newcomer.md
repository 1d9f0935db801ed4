# Under torchft, a newcomer that dies while it is healed ends its healer

**Found by** an independent check of the clients.

**Showed.** A replica joined, and was killed as its healing through `PGTransport` began. The healthy one ended in `backward()` with `AttributeError: 'Future' object has no attribute '_fut'`.

**Cause.** The wait for the checkpoint's `send` raises. torchft notes the error and answers the next all-reduce with a dummy, on which its own DDP hook fails. Its `ProcessGroupGloo` does the same.

**Still open.** No fix has been tried. `send` could hide its failure and leave it to `errored()`, [as it does in a quorum that has not met](torchft-newcomer-ends-a-healthy-replica.md).

**Test.** `test_a_send_to_a_newcomer_that_has_died_raises_nothing` in `test_torchft.py` is expected to fail. It shows the raising `send`, without torchft's manager.
