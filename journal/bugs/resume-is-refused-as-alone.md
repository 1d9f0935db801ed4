# PyTorch's recipe for a resume was refused as training alone

**Showed.** With plain SGD and several `BRAID_SITES`, `get_state_dict` and `set_state_dict` before `Elastic()` raised "would train by itself".

**Found by** an independent check of the clients.

**Cause.** Both step an optimizer whose state is empty, at a rate of 0, and plain SGD's stays empty. Only an optimizer's first step was excused.

**Fix.** No step is refused if all its rates are 0.

**Cost.** None.

**Test.** `test_a_world_of_one_site_is_refused` in `python/tests/test_trainers.py`.
