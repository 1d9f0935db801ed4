# torchft's LocalSGD was refused as training alone under Accelerate

**Found by** an independent check of the Python package. 0.2.0 ran the script.

**Showed.** With several sites in `BRAID_SITES`, the first `accelerator.backward()` raised `ValueError`.

**Cause.** LocalSGD trains before its first quorum, so no job had met another site. The check at an optimizer's step excused torchft, and the trainers' checks did not.

**Fix.** All the checks share one excuse: the process has made a `ProcessGroupBraid`. Importing its module, which was the old excuse, is no longer one: a script with torchft switched off trained alone in silence.

**Cost.** A script that trains before it makes that group is refused, as one is that trains before it makes `Elastic`. The error says to make it first.

**Test.** `test_torchft_may_train_before_its_first_quorum_but_not_without_its_group` in `test_trainers.py`.
