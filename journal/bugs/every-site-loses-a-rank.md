# A PyTorch run is lost when every site loses a rank at once

**Showed** when an independent reader checked [the fix for Go and NumPy](every-site-loses-a-host.md). If the sites lose different ranks, the others hold the whole state as they raise. The job is lost even so.

**Found by** an independent reader of that fix.

**Cause.** A dead rank breaks its site's process group, so the site's other ranks end, and their hosts withdraw. A site is mended only while those keep their seats.

**Open.** The protocol's part is built. A surviving rank would have to pack its state as it fails, and its agent keep the seat and that state for the rank that is launched next. That was worked through, and not built, since it gives a wrong answer.
A user who stops a run never ends all its ranks in one instant, so some see their groups break, just as here. If that user then launches under the same name, which is the default, to begin afresh or to go back to an older checkpoint,
every process has had the same past as after a crash. The kept state would then silently take the place of the one that was meant. In Go and NumPy it lives in the ranks, so to end them says which is wanted.

What is left is for a script to ask, as by naming a file that a surviving rank writes and the user can remove, with a start that takes each rank's part from any site. That is a new part of the API, and has not been tried.
It would seldom help on GPUs: torchrun ends a host's other ranks at once, and under NCCL those of other hosts hang until they are killed, and get no exception in which to save.

It was weighed again, on paper, once runs needed names and [jobs could be revived from reserves](left-out-site-gives-up-its-state.md). The agent would still have to stand in for the rank that has gone: the state is wanted only after a step that follows the relaunch.
And a script that stops itself at a bad loss would hand that state to the launch which was meant to go back, unless Gloo's errors were told from others by their text.

**Test.** `test_a_run_outlives_the_loss_of_another_rank_at_every_site` in `python/tests/test_elastic_ends.py`.
