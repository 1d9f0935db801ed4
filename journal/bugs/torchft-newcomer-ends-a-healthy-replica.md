# A torchft replica without an agent crashed a healthy one

**Showed.** A replica was launched again while its agent stayed away. The one that was to heal it through `PGTransport` ended with an `AttributeError`.

**Found by** an independent check of the clients.

**Cause.** The quorum had no group, so the checkpoint's `send` raised. torchft then answers the next all-reduce with a dummy, on which its own DDP hook fails.

**Fix.** Without a group, `send` does nothing, as the all-reduces do, and `errored()` fails the step. A `recv` still raises, or it would pass for a checkpoint.

**Cost.** None. The others still wait for the newcomer until their setup times out. A `send` that fails in a group that has met [still raises to torchft](torchft-healer-dies-with-its-newcomer.md).

**Test.** `test_replicas_that_cannot_meet_fail_their_step_and_raise_nothing` in `python/tests/test_torchft.py`.
