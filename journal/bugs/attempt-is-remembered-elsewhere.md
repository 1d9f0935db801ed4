# What is outside the state remembers a failed attempt

**Closed** by [running the script once](../run-once.md), which undoes nothing. The rest of this file is of the design before that.

**Found** while [an attribute](attribute-goes-back-without-its-schedule.md) and [a held object](held-object-stops-every-site.md) were fixed.

**Showed.** With no error, a run with failures ends with another model than one with none:
- The script keeps a stage in a variable of its own, and sets an attribute or a buffer when that changes. A failure takes the value back, and the retry does not set it. 0.2.0 kept an attribute.
- A module holds an object that is no plain data, whose count of passes affects training. It counts the failed ones too, as in 0.2.0.

By reading, the first also befalls a change after the `with` block, and outside `if attempt.committed`, that is noted in a part of the state, or is made to a part that then goes back.

**Cause.** Braid can put back neither a script's variables nor an object with state that it cannot see.

**Still open.** To stop for any change in such an object was tried, and lost right jobs for a meter. These were thought through, and not built:
- To stop whenever a retry does not change an attribute again. A script that draws a width for each attempt may draw the old one, and the values are then the same as if it had set nothing.
- To set the value again for the retry. That is wrong for the same script, and a site that returns meanwhile would lack it.

A value that is worked out from `attempt.iteration` in every attempt is safe. A stage in `Elastic`'s state is not: it [stops the site](torn-check-stops-right-programs.md), or [may be lost](buffer-reset-is-lost.md).

**Test.** `test_aborts_change_no_bit_of_a_run` in `test_elastic_once.py`, in the forms `own stage` and `held count`.
