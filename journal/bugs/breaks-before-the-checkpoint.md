# A site without the checkpoint trained in the wrong epoch

**Showed** in a resumed run whose epochs end with `break`. A site that lacked the checkpoint had the right state, but its script was in epoch 0, and its gradients counted until its first `break`.
It then stopped, each time that it was launched. If it kept the generator and ignored `passed_over`, it first saved a wrong checkpoint.

**Found by** an independent attempt to break [the fix for such epochs](epochs-left-with-break.md) (`modulo_resume`). The cases under *Also* were found by its author, on reading.

**Cause.** The job's state says where the members have left their loops, but a checkpoint does not. Whether two epochs came before it or three, the members make the same calls, so only the script can say.

**Fix.** It says: `attempts(epoch=epoch)`. The members' number is part of the state, and a site passes over lesser ones. Every step carries the least and greatest number, and counts at no site if they differ.
Where a script gives no numbers, a site that may have missed such epochs stops before its first attempt, and says to give them.

**Also.** Four other ways into the wrong epoch are now errors, before any gradient counts.
- Epochs that give `attempts()` the same end and change the state in between. After a resume they look like a run of one loop, which must work without numbers.
- A second loop over one `attempts()`, which hid the epochs altogether.
- A site that has passed over epochs and gives another end than the members, as `attempts(elastic.iteration + steps)` did. That script [has a fix of its own](ends-added-to-the-iteration.md).
- A site whose checkpoint is ahead of the job was stopped only after its first gradient had counted. It now [takes no step](older-state-ends-an-epoch-twice.md).

**Tried.** To keep the `break`s in the checkpoint would need every script to save one more thing. To load the state again after each `break` comes too late for the gradients and the checkpoint.

**Cost.** A new argument, and 16 bytes in each step. The first two scripts above ran until a site returned, and now raise as their second epoch begins.
A resumed run of one `attempts()` with no end needs `epoch=0`, or the checkpoint at every site.

**Test.** `python/tests/test_elastic_numbers.py`, and `test_a_site_without_the_checkpoint_passes_over_epochs_that_were_left_with_break` in `python/tests/test_elastic_checkpoints.py`.
