# A world of 16,384 ranks could not join

**Showed.** The rank was told that its agent had gone away.

**Found by** an independent check.

**Cause.** Its join was larger than a packet, so the agent hung up.

**Fix.** A large request travels in a file. See [trainers.md](../trainers.md).

**Test.** `test_a_join_may_be_larger_than_a_packet`, `test_a_rank_of_32768_waits_for_the_rest`.
