# What happened to a PyTorch script that broke the documents' rules

**Showed.** Each rule was broken on purpose.

| the script | got | gets |
| --- | --- | --- |
| leaves out `zero_grad()` after a failed pass | an error from the next pass, or from the optimizer | the same |
| skips other layers than its peers under FSDP2, or runs them in another order | one layer's gradient added to another's, if they had one size | an aborted step |
| does not wrap DDP anew after a signal in `backward()` | the right gradients, or DDP's own error that its last reduction is unfinished | the same |
| uses reentrant checkpoints under FSDP2 | the right gradients, after aborts too | the same, and the rule has gone |
| gives a pass's futures to `wait_all`, or polls them | a hang | their results |

`full_tensor()` on a GPU [crashes in Gloo](https://github.com/pytorch/pytorch/issues/152645), on a group of which Braid sees nothing. On PyTorch 2.11, `monitored_barrier` was also refused on a group inside a site.

**Cause.** Sums are matched by order and size alone. A pass's futures were completed only by their own `wait()`.

**Fix.** A pass that has not reduced every layer, from the last to the first, adds two calls whose sizes are a checksum of what it did. That needs no result, so it holds in elastic jobs too. Polling and `collect_all()` hurry a future.

Some scripts that run on Gloo get an error by design, and none was ever offered. [The guard](drift-that-the-guard-misses.md) stops ranks whose weights part after an uneven join, or that write a frozen parameter in their own
ways: the documents always said that parameters are compared, that optimizers which differ show in them, and to set `BRAID_GUARD=0` otherwise. [A callback](then-waits-for-its-call.md) is refused a call if it also waits for a future
of the script's own, or a message that the caller has overtaken: on Gloo their order is a race, and the documents said nothing of callbacks.

**Cost.** Those two calls, of up to 4 KiB. Two different passes have the same sizes once in 16 million, and are then left to the guard.

**Test.** `a_failed_pass_under_no_sync_must_be_cleared` and `a_held_pass_that_fails_must_be_cleared`; in `place_ranks.py`, `layers_are_not_added_to_each_other`, `ddp_that_is_not_wrapped_anew_is_right_or_raises`,
`reentrant_checkpoints_are_right` and `futures_can_be_collected_or_polled_in_a_pass`.

**Found by** its author, by breaking each rule that the documents gave.
