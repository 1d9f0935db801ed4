# Different saves of one name were loaded as one checkpoint

**Found by** [an independent check](../check-of-unequal-sites.md).

**Showed.** One disk had missed the last save of `latest`, as when a run goes on without a site. `fetch_checkpoint()` found the name on every disk, and a model that is sharded over the sites loaded a part of each save. Nothing compares such a model's weights.

**Fix.** A save by a group that spans sites has an id in its metadata, and a load by such a group raises if folders of one name have different ids. It costs one more call, and one more read of the metadata.

**Turned down.** To compare the metadata whole would refuse the checkpoints that each site saves by itself. To copy the newer needs an order, which the name does not give.

**Left.** A load with `no_dist` or a site's group is not checked. Two checkpoints that are meant to be loaded in one call need folders of different names.

**Test.** `test_disks_with_different_saves_of_one_name_are_not_mixed`.
