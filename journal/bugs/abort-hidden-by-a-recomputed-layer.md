# An abort in a recomputed layer hid itself

**Found by** an independent check of the PyTorch client.

**Showed.** An outage ended `backward()` with PyTorch's error about shapes, and the retry loop ended.

**Cause.** A failed call returns without its result, and autograd drops the callback that would have raised once the pass has failed otherwise.

**Fix.** Such a pass raises the step's failure in place of its own. After any failure DDP's reducer forgets its pass at every rank, since some may have left it half way.

**Tried.** Raising the abort alone passed the case that was reported, where no gradient had been computed. With a layer after the recomputed one, DDP refused the retry.

**Cost.** One more patched function, and two broadcasts after each failure. A static graph that was left half way still raises DDP's own error at the retry.

**Test.** `test_an_abort_is_raised_though_a_recomputed_layer_fails_without_its_result`.
