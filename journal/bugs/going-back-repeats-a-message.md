# Going back by several iterations repeated messages and updates

**Found by** an independent check of the Python client.

**Showed.** A script had run ahead of a step that failed, and went back by `settle()`'s count. Six iterations received the messages of 0, 1, 2, 3, 2, 3.

**Cause.** Messages and optimizers' steps were forgotten whenever the iteration's name changed.

**Fix.** Those of the last 16,384 iterations are kept. An earlier name straight after a failure goes back over all since, and to repeat one of them then loses the job. An update may be repeated if the script has first written the weights, as from a checkpoint.

**Cost.** A script that rolls back over messages needs new names, such as `(restarts, i)`. So does one that puts its weights back through `.data`. Only an optimizer's first trained weight is looked at.

**Test.** `test_going_back_by_several_iterations_repeats_no_message`, `test_nor_an_update_unless_the_weights_were_put_back`.
