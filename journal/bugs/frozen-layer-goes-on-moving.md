# Under DiLoCo a frozen layer went on moving

**Found by** reading, and then shown on three sites.

**Showed.** A layer that the script froze after making `DiLoCo` changed at every sync until the run's end, with no error. With an outer weight decay it did so even if it had never been trained.

**Cause.** `Common` sorted the parameters into trained and frozen once. The outer optimizer's momentum then moved the layer, and so did the share to `keep`, which passed for new training.

**Fix.** Each sync says what each weight needs, and takes the most over all ranks. One that is frozen and equals the common copy needs nothing. One that is frozen and has not changed since its last sync is only averaged, and no site keeps a share. Any other takes the outer step.

**Turned down.** To go by `requires_grad` alone would take the outer step from a GAN's critic, which is frozen between its steps.

**The other direction.** A parameter that was frozen first and changed later, by training or as an average of weights, was never silent: it raised `DivergedError`. That error and the manual now say why, and what to do.
It is still not synced. That needs a common copy of every frozen parameter, in float32 and with an outer state, and keys that older checkpoints lack. To refuse every change would stop scripts that change one alike at all sites.

**Cost.** One more number for each weight in a sync, and up to two digests of each that is frozen.

**Test.** `test_diloco_frozen.py`.

**Since.** The first form of this fix [took the outer step from a layer that is frozen between its steps](toggled-layer-gets-no-outer-step.md), and [did not outlast a resume](resume-moves-a-frozen-layer.md).
