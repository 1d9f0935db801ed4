# A second signal, inside `iteration()`, lost the job

**Found by** `test_programs.py`, at seed 175, in one run of two or three. A rank raised "have not stopped at the same one of its collectives" while its neighbours were in a step.

**Cause.** Ranks that begin again meet in the store, under the number of their stop. A rank added one to that number as it left the meeting, and began the try a few lines later.
A signal between the two left it in the old try, with the new number. It called `iteration()` again, and waited in a meeting that nobody else would come to.
The seed draws a signal at a fixed count of lines. It fell in that gap or not by how often the rank had polled the store, so the failure looked like a race between ranks.

**Wrong guess.** That ranks which go on by `settle()`'s count differ on whether they are going back. A log of each rank's meetings showed all six in the fourth, and one alone in a fifth.

**Fix.** The stop is counted in the one uninterrupted call that begins the try. A rank that comes back sooner repeats the same meeting, whose keys are still there.

**Test.** `a_second_signal_inside_iteration` in `position_ranks.py` raises before each line of `begin_try` in turn, with and without `settle()`.
It was also run once with every line of everything that `iteration()` calls, 649 and 881 of them. The old code failed at the 517th, and the new at none.
