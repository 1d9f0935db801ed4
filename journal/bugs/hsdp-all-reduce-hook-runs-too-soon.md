# FSDP2's all-reduce hook was given one site's gradient

**Showed.** `hsdp_all_reduce_hook_runs_too_soon`: a hook that clamps gave 0, where Gloo gives 1.

**Found by** the independent checks before this round.

**Cause.** `hsdp()` lets FSDP2 finish a unit, hook and all, before the sites' sum has come.

**Fix.** The hook is refused, as gradient hooks are.

**Cost.** Such a script must change `.grad` after `backward()`.

**Test.** `an_all_reduce_hook_is_refused` in `sharded_retry_ranks.py`.
