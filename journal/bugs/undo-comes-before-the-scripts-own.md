# A failed attempt was undone twice

**Closed** by [running the script once](../run-once.md), which undoes nothing. The rest of this file is of the design before that.

**Found by** an independent check of [the fix that puts weights back](failed-attempt-keeps-weights.md).

**Showed.** A script added noise to its weights before `with attempt`, and subtracted it after. Each failure left them at `w - e`, at every site and with no error. 0.2.0 was right.
So it was for an attribute that is halved and doubled, and for weights that are copied back from the optimizer's state. A write after the block was made once more for each failure, in 0.2.0 too.

**Cause.** The copy was taken as the attempt was yielded, but put back as the block ended, before the rest of the loop's body.

**Fix.** A failed attempt is the whole body. It is put back as the loop asks for the next, which is before any state is shared, or as the loop is left by `break` or an exception.
- Gradients and persistent buffers also go back as the block ends, as in 0.2.0, since the body may save a checkpoint.
- A `for` statement gets an iterator of its own, whose end tells that the loop was left, even if the script holds what `attempts()` returned.
- Weights that are written only after the block [stay, as in 0.2.0](write-after-the-block-stays.md). A write after the block that does go back must be repeated by the end of the body that commits. An optimizer's step does not count as that.

**Not chosen.** To put everything back at both times: the script's own undoing would raise for an entry that has gone.
To put back a loop that was left only as the next begins: that would undo what the script does between epochs.

**Still open.** An iterator such as `zip(loader, attempts)` that the script keeps hides the loop's end. If such a loop is left just after a failure, the next `attempts()` puts back nothing more, and stops the site if the block left weights changed.
If it is dropped before that, it puts back then, with whatever the script has changed meanwhile, unless that is weights alone and the block wrote none: `test_nor_as_it_is_dropped[True]` is expected to fail. Only the caller's bytecode would tell that drop from a `break`.
A checkpoint that the rest of a failed body saves has [that attempt's weights and attributes](failed-body-is-saved-or-undone.md), as in 0.2.0.

**Cost.** A failure compares the weights with their copies twice. Each attempt lists the persistent buffers.

**Test.** `test_aborts_change_no_bit_of_a_run` in `test_elastic_once.py`, in the forms `noise` and `hook`.
