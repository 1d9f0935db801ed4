# A stage's change to the model is lost unseen

**Closed** by [running the script once](../run-once.md), which undoes nothing. The rest of this file is of the design before that.

**Found by** an independent check of [the fix for a curriculum](attribute-goes-back-without-its-schedule.md).

**Showed.** At a new stage, a curriculum in the state resets BatchNorm's statistics, or a buffer that each pass anneals. That attempt fails, the buffer goes back and the stage stays. The model is wrong, with no error, as in 0.2.0.
So it is for an attribute whose stage is written into a tensor, though 0.2.0 kept attributes.

**Cause.** The retry's pass changes the buffer, which counts as the repeat, and BatchNorm's statistics are not watched at all. Nor are the tensors of the state's other parts, unless weights go back.

**Still open.** To put the curriculum back too [was tried](part-goes-back-without-its-loader.md), for other buffers than BatchNorm's, and skipped batches.
To stop whenever a buffer went back and a note stayed would end every run with BatchNorm whose loader keeps its batch for a retry. Reset in every attempt at the stage's first iteration.

**Test.** `test_aborts_change_no_bit_of_a_run` in `test_elastic_once.py`, in the forms `statistics`, `stage of a buffer` and `stage in a tensor`.
