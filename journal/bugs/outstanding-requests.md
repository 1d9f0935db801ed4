# The agent dropped a rank that kept to its limit of requests

**Showed.** By the first test of that promise: with 65,535 requests waiting, a rank that sent one more at a time was soon disconnected.

**Found by** the project's own tests.

**Cause.** A request was counted as answered only after its reply had been written, by when the rank might have sent the next.

**Fix.** It is counted just before, under a lock, so that a rank that does not read still cannot make the agent hold more.

**Cost.** None.

**Test.** `TestSoManyRequestsMayBeOutstanding` in `internal/run/agent`. The promise beside it, that another user is refused, held: `TestAnotherUserIsRefused`.
