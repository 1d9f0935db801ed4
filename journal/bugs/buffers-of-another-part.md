# `Elastic` gave every rank the buffers of its site's first

**Showed** under FSDP2 with tensor parallelism, where each rank has a buffer for its own heads. After one step all had rank 0's, and trained another model, with no fault and no error.

**Found by** an independent tester of the clients (`8_elastic_tp_buffers`).

**Cause.** Buffers were agreed on among all ranks, which is right only where each computes the whole model.

**Fix.** `torch/_replica.py`. They are agreed on within each team of ranks that hold the same part, unless FSDP2's mesh is the whole site and its ranks start with the same buffers. The choice is made at the start, and is part of the state.

An independent attempt to break the fix found that every step aborted if one team's buffers were all empty. Such a team now sends one word.

**Cost.** One digest of the buffers at the start.

**Test.** `test_ranks_with_different_parts_of_the_model_keep_their_own_buffers` and `test_one_ranks_buffers_may_all_be_empty` in `python/tests/test_elastic_state.py`.
