# Making a group inside an open step deadlocked with an agent's restart

**Showed.** A DDP forward pass with a call in it, as SyncBatchNorm's, and then `new_group()`, while an agent was being restarted. All ranks waited until a timeout, and the run ended.

**Found by** an independent tester of the clients.

**Cause.** The old agent stays for the open step, and has stopped listening. The new group needs the next agent, and the step ends only after that.

**Fix.** `new_group()` ends a step that a forward pass has left open, as a lone call does, at members and others alike.
A step that the script has begun is its own to end. So once the old agent has waited a second for a step, it listens on a second socket. It lets a fixed job join there, lets the step end, and hands both jobs over (`latecomers.go`).

**Tried.** Splitting the open step, as overlapping ones are. That needs every site to have begun the same calls, and a rank outside the new group has gone on to its next.

**Cost.** One more commit, if a group is made between a forward pass and its backward pass. Braid patches one more function of `torch.distributed`. An agent whose socket's path has the greatest length, 107 bytes, cannot open the second, and logs so.

**Test.** `test_upgrade_groups.py`.
