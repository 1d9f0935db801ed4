# A first message to or from a rank that had died was waited for until the timeout

**Showed.** `messages_and_dead_ranks`: `recv` from a rank that was killed before it had sent anything, and `send` to one that died before it had answered the greeting. Gloo raises at once.

**Found by** an independent tester of the clients.

**Cause.** Only the end of a stream from a sender showed that it had gone. And an agent whose rank had died left the stream open, unless it had more to write to that rank.

**Fix.** The agent ends its side of the stream with the rank. A receive that waits for a sender's first stream dials it every two seconds, and fails if the port is refused for good.
Nothing refuses a dial once the far agent has ended too. So a dial that has waited for five seconds also fails, if the group's job knows that this peer has left or that any rank has died.

**Cost.** Those dials. After one rank's death, a first message between two others no longer outlasts an outage.

**Test.** `python/tests/test_dead_peers.py`.
