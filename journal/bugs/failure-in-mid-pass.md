# A failure was raised, or a step ended, before the backward pass was over

**Showed.** `hsdp_after_a_cut_backward`: no later iteration trained anything. `hsdp_two_roots_two_steps`: a stale gradient was added to the retry's.
`ddp_cannot_be_retried`: the retry died in DDP's reducer. `two_groups_deadlock_in_backward`.

**Found by** the independent checks before this round.

**Cause.** A blocking call raised in the middle of a pass, through FSDP2 and DDP. And the step ended in the first callback that came: that of an inner pass,
or before another root's, or while another group's step was still open.

**Fix.** Nothing in a pass raises a step's failure. An inner pass hands its calls to the outer one. That queues one more callback behind the rest, which ends
the step of every group, then waits for all, and queues the raising last. A pass that joins a step which an earlier one left open aborts it, and raises.

A signal can still cut a pass. FSDP2's next forward pass then raises until `settle()` has rewound it (`_recovery.py`; `reset_iter_state()` is missing from
PyTorch 2.11, and drops more than it should). An independent check found five flaws in the first form. A signal at one site, with no step open, sent only
that site back, so `settle()` now aborts a step if a model is amid an iteration. Ranks that share shards, stopped at different points, went on to gather the wrong
layers, so `settle()` raises there, before it can wait for a neighbour that is stuck. One during the commit spoilt good gradients. One amid gathering left a unit half switched. And one in the stand-in's
all-reduce came out as a `ValueError`.

A second check found that this abort stopped healthy scripts that call `settle()` only for its count, and missed a signal between two reduced passes. So `settle()` aborts only for a pass
that was cut, or while the script handles an exception. Otherwise [the ranks compare their places](one-rank-begins-again.md).

**Cost.** After a failure the pass runs to its end, on tensors that lack their results. A signal inside a pass [may end](retries-that-are-refused.md) a job whose model is sharded within a site.

**Test.** `ddp_is_retried`, `two_groups_in_any_order`, `a_pass_does_not_join_one_that_was_cut_short` and `a_signal_during_the_commit_spoils_nothing` in `retry_ranks.py`; the cases
of signals, aborts and roots in `sharded_retry_ranks.py`. `a_signal_inside_fsdp_is_retried` and `a_signal_sends_back_every_group_of_a_pass` in `place_ranks.py`.
