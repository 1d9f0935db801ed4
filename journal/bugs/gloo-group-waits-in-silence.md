# A Gloo group that spanned sites waited in silence

**Showed.** Megatron-Core and torchtitan waited for the whole timeout in `new_group(backend="gloo")`. So did any group under `TORCH_DIST_INIT_BARRIER=1`.

**Found by** an independent check.

**Cause.** They meet in the launch's store, which only one site's ranks can reach.

**Fix.** Braid carries the group, the barrier and the group's store. See [trainers.md](../trainers.md).

**Test.** `test_the_contract[groups]` and `[stores]`.
