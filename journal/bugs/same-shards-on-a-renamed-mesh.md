# A resume with the same shards on an equivalent mesh moved DiLoCo's frozen layer

**Found by** an independent check of [the fix that caused it](another-mesh-moves-a-frozen-layer.md).

**Showed.** A checkpoint was saved on a mesh of (2,) and loaded on (1, 2). A frozen layer with an empty shard took one outer step too many, with no error.

**Cause.** The layout's digest had every dimension of the mesh, so the same shards passed for other ones.

**Fix.** Only the dimensions that cut a weight count: those that are larger than 1 and do not replicate it.

**Cost.** None. A resume with other shards is [still open](../untested.md), and so is one that cuts the same shards in more or fewer steps.

**Test.** `test_the_same_shards_have_the_same_layout_on_any_mesh` in `test_diloco_frozen.py`.
