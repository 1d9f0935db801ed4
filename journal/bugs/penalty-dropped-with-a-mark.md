# A held pass dropped the gradient of a penalty

**Found by** an independent check of the PyTorch client.

**Showed.** Under `set_requires_gradient_sync(False)`, each unit's smallest parameter lost the gradient of a penalty in the last pass.

**Cause.** Braid plants a gradient of -0.0 there, to see a `zero_grad()`. Autograd added to it, and Braid then removed it. Only marks on gathered parameters had a hook that removed them first.

**Fix.** Every mark has that hook, and a planted gradient that is no longer zero is kept.

**Tried.** Planting nothing also gives Gloo's answer. It was not taken: `zero_grad()` would then miss held gradients in silence, and [scripts that begin again](every-rank-begins-again.md) would count a pass twice.

**Cost.** One hook for each held unit.

**Test.** `test_a_penalty_on_sharded_weights_keeps_its_gradient`, held.
