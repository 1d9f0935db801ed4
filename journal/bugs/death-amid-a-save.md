# A distributed save could lose its metadata, or leave a part that seemed whole

**Found by** [an independent check](../check-of-unequal-sites.md). The code was never released.

**Showed.**
- A site died just after DCP's part of a save. The first disk had `.metadata` and a third of the files, so `fetch_checkpoint()` would prefer it to the last good one. Under a name that was used before, another disk loaded as `[2, 2, 3, 3, 2, 2]`.
- In a shared folder whose marker the other ranks did not see, or which the first rank failed once to write, they deleted the only `.metadata`.

**Cause.** The disks were found, and the metadata hidden or removed, only after DCP had finished. That takes several round trips, and the ranks did it in no order.

**Fix.** The disks are found first. If there are several, every rank removes the old metadata before it writes, and the first hides the new as soon as it has written it. Nothing is removed after that, so a shared folder that is taken for several only costs a copy.

**Left.** The metadata is in view between two renames at the first rank. An earlier checkpoint of the same name is gone from the first write until the copy ends, as it is in DCP until the writes end.

**Test.** `test_checkpoints.py`: `test_a_death_amid_a_save_leaves_nothing_that_only_seems_whole` and `test_a_shared_folder_that_seems_not_to_be_keeps_its_checkpoint`.
