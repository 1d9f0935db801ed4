# A returning site took a cache without its key

**Found by** reading [the hand-over of unsaved buffers](unsaved-buffers-drift.md), which caused it, and then shown on three sites under `Elastic` and DiLoCo.

**Showed.** A parent module filled its child's table anew whenever a scale in its settings changed. A site that returned got the members' table for 2, kept its own scale of 1, and trained with the wrong table. There was no error. 0.2.0 handed over neither.

**Cause.** Only the attributes of the buffer's own module were compared with the peer's.

**Fix.** At its first hand-over a rank notes a digest of each such buffer, and of the attributes of all its modules, down through the objects that they hold (`_keys.py`).
A buffer that either side has written since is taken only if every attribute that has changed is equal at both. Otherwise it stays, and a warning names the attribute.
So random features still travel whatever counters there are, and a site's own constants stop nothing. The attributes of a module that writes such buffers itself count only for it and the modules inside it.

**Turned down.** To compare all attributes for all buffers would bring back the old bug for any model that holds its rank.
Never to take a written buffer would begin every count anew. An error would stop right models whose caches differ. To hand over the key too would overwrite what is a site's own.

**Cost.** A model with such buffers is looked through at the first hand-over, at each load, and at each save once one has been written: 0.04 s for a Llama of 80 layers, and some 3 s at the limit of 131,072 values.
State in such a buffer now stays a site's own if a counter elsewhere has changed. For that, and the keys that are still missed, see [unsaved-buffers-stay.md](unsaved-buffers-stay.md).

**Test.** `test_a_site_that_returns_takes_no_cache_without_its_key`, `test_a_cache_keeps_to_its_key_through_drawn_returns` and the three after it.
