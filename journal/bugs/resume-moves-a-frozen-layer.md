# A resumed DiLoCo run moved a layer that had long been frozen

**Found by** an independent check of [the fix that lets a frozen layer rest](frozen-layer-goes-on-moving.md).

**Showed.** A loop froze a layer from iteration 30 on. After a resume from iteration 100 the layer moved by 0.65, where all its training had moved it by 2.03. The loss ended at 0.099 against 0.071, with no error.

**Cause.** A fragment that was travelling is sent again before the script has had an iteration, and so before it has frozen anything. The outer optimizer then applied its old momentum. The digests of the last sync were in no checkpoint either.

**Fix.** A checkpoint has a letter for each weight: not [still](toggled-layer-gets-no-outer-step.md), still, or still and due only to be averaged. The letters stand in for `requires_grad` until the first iteration, and the digests are taken anew from the loaded weights.
They are at the end of `unstepped`, so there is no new key, and older checkpoints load. A site that returns needs none: it has no say in a sync until it has trained.

**Tried.** A first repair saved only the names of the frozen weights. That kept a layer at rest, but did not record that one was due to be averaged, or had been trained while it travelled.

**Turned down.** To leave alone any weight that equals the common copy needs no memory, but takes the momentum from an unused layer that is not frozen, and misses a resume before the layer has come to rest.
To freeze the layer on loading would leave it so in a script that never thaws it.

**Cost.** A checkpoint compares each frozen weight, and digests those not yet at rest. One without the letters resumes as before.
A distributed checkpoint keeps one rank's letters, which [was not enough](one-ranks-record-of-frozen-layers.md).

**Test.** `test_a_frozen_layer_ends_as_if_the_run_had_not_resumed` in `test_diloco_frozen.py`.
