# Going back by several iterations repeated messages and updates

**Found by** an independent check of the Python client.

**Showed.** A script had run ahead of a step that failed, and went back by `settle()`'s count. Six iterations received the messages of 0, 1, 2, 3, 2, 3.

**Cause.** Messages and optimizers' steps were forgotten whenever the iteration's name changed.

**Fix.** Those of the last 16,384 iterations are kept. An earlier name straight after a failure goes back over all since, and to repeat one of them then loses the job. An update is refused only if more of a sample of the weights are as the last step left them than as that update first found them. So weights that were put back, by any means, always pass.

**Tried.** The first form asked a weight's version counter. An independent check found that `dcp.load()` and `.data` do not move it, so a right rollback lost the job, and that `clamp_()` passed for a load.

**Open.** A write that changes every element after each step, such as a decay by hand, still passes for a load. `test_nor_is_one_that_changes_every_weight` is expected to fail. To require the very values would refuse a checkpoint of lower precision. Only an iteration's first optimizer is looked at, and only 128 elements.

**Cost.** A script that rolls back over messages needs new names, such as `(restarts, i)`. Each named iteration keeps two such samples on the weights' device: 16 MiB in all, in float32.

**Test.** `test_going_back_by_several_iterations_repeats_no_message`, `test_nor_an_update_unless_the_weights_were_put_back`, and the two after it.
