# Building a module under `FakeTensorMode` crashed

**Found by** an independent check of the PyTorch fixes.

**Showed.** Any `nn.Linear` raised `AssertionError`.

**Cause.** Braid reads the generator's state for each new parameter, and expected only `RuntimeError` from such a mode.

**Fix.** It passes over that error too.

**Cost.** None.

**Test.** `test_a_script_may_build_a_fake_model_and_draw_its_own_again`.
