# One agent's crash ended every torchft DDP replica

**Found by** an independent check of the clients.

**Showed.** An agent was killed, and was back after 5 s. Every replica at every site stalled for 60 s, and then ended with an `AttributeError`.

**Cause.** Its replica entered the next quorum, and gave up at once for want of an agent. The others timed out waiting for it. After any error from `configure()`, torchft's DDP hook crashes on the dummy work that its manager gives it.

**Fix.** A replica waits for its agent as long as the others wait for it. If they do not meet even so, `configure()` raises only where the agent is missing. Elsewhere all-reduces do nothing, and `errored()` fails the step, so torchft forms another quorum.

**Turned down.** A work that fails in `wait()`. The manager notes the error, and the next bucket crashes the hook.

**Cost.** A replica that has no agent at all fails after a minute, and not at once. Replicas that can never meet, as with different codecs, log that at each quorum, until the manager's `max_retries`.

**Test.** The last two in `test_torchft.py`.
