# Sites whose first ranks were on different hosts never met

**Showed.** Under torchrun's c10d rendezvous, each site waited for the other to launch.

**Found by** an independent check.

**Cause.** Each looked for the others on the host number of its own rank 0.

**Fix.** They meet on the launch's lowest host, and the warning and the error say where. See [trainers.md](../trainers.md).

**Test.** `test_a_sites_first_rank_may_be_on_any_host`.
