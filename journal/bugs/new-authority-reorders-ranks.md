# After a new authority, a run went on with its sites in another order

**Showed.** A site had been added in the middle of the cluster file, and a new authority numbered the sites afresh. A fixed PyTorch run outlasted the restarts, and `all_gather` then gave `[0, 2, 1]`.

**Found by** an independent check of the operator's tools.

**Cause.** A rank that joined its job again through the next agent did not look at the order that it was then given.

**Fix.** It fails if the order differs. The manual makes a new authority from `ca/cluster.yaml`, which has the ids, so the run goes on.

**Cost.** None.

**Test.** `test_a_job_does_not_go_on_with_its_sites_in_another_order`, which alters the answer of a real agent.
