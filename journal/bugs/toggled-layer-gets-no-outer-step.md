# A layer that was frozen between its steps got no outer step

**Found by** an independent check of [the fix that lets a frozen layer rest](frozen-layer-goes-on-moving.md), which caused it.

**Showed.** With `fragments=1, delay=inner_steps`, a layer that was frozen after each step, as a GAN's critic is, learnt 0.37 against 0.55. The loss ended at 5.40 against 4.34, with no error.

**Cause.** With that delay all training happens while the fragment travels. The layer's digest was noted after it, and the next sync began at once, so the layer never seemed to have changed.

**Fix.** A weight counts as *still* only if it is frozen and is as it was sent. Only such a weight's digest is noted. So a weight loses its outer step only if no member has changed it since it was last sent.

**Cost.** A layer that is frozen for good while it travels takes that sync's outer step and the next one's, which is for what it learnt meanwhile.

**Test.** `test_so_it_is_with_a_delay_of_a_whole_round` in `test_diloco_frozen.py`.
