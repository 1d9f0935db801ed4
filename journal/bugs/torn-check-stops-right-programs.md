# The check for a torn state stops right programs

**Closed** by [running the script once](../run-once.md), which undoes nothing. The rest of this file is of the design before that.

**Found by** an independent check of [the fix for a curriculum](attribute-goes-back-without-its-schedule.md).

**Showed.** The healthy site stopped: "a failed attempt changed an attribute or a buffer, which was undone, and another object, which was not". 0.2.0 trained on, to the right model.
- A Mixtral recorded its routers' outputs, beside a loader that keeps its batch for a retry, and the first attempt failed.
- The loop validated once before an iteration, with a metric in the model, and noted the best score in the state.
- A curriculum in the state set an attribute as its stage changed.

**Cause.** Any two changes that the retry does not repeat are taken to be related. Transformers' mark counted as one, though it never goes back. So do the new tensors of a metric's `reset()`.

**Fix.** The mark no longer counts.

**Still open.** The other two. For the curriculum the stop replaces [a wrong model](attribute-goes-back-without-its-schedule.md), and to put it back with the attribute [skipped batches](part-goes-back-without-its-loader.md).
The stop comes after the retry has committed. So a site that has returned meanwhile goes on with that one step's gradients, of which the stopped site's came from the old attribute.

**Test.** `test_aborts_change_no_bit_of_a_run` in `test_elastic_once.py`, in the forms `stage` and `stage of a buffer`.
