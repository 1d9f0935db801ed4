# The guard missed some models, and stopped others for nothing

**Showed.** `guard_skips_pipelined_hsdp`: sites trained different models to the end. So they did through `model.forward()` and `replicate()`.
`guard_rides_at_one_rank`: an extra forward pass at one rank aborted a step. And it stopped DDP for a frozen parameter that each rank updates, or an embedding with `max_norm`.

**Found by** the independent checks before this round.

**Cause.** A comparison was booked by a module's forward hook, and made only as a backward pass ended.

**Fix.** Braid follows DDP's `_pre_forward`, which every way in calls, and the model's first gradient books the comparison. Gradients that are reduced outside a pass
are compared in a lone step, once an iteration. FSDP2 without `hsdp()` is known by its caller, in a pipeline too, and warns that it is unguarded. Parameters that a
forward pass may change are compared as they were before the first. The guard also compares in the two steps after any failure.

**Cost.** A Python hook for each of DDP's parameters. Later drift in its frozen ones [went unseen at first](drift-that-the-guard-misses.md).

**Test.** `pipelines_are_guarded` in `sharded_retry_ranks.py`; `every_way_into_ddp_is_guarded`, `an_extra_forward_pass_books_no_comparison`,
`what_a_forward_pass_changes_may_differ` and `the_guard_compares_after_a_failure` in `retry_ranks.py`.
