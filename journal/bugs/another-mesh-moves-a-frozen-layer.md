# A resume on another mesh of as many ranks moved DiLoCo's frozen layer

**Found by** an independent check of [the fix that caused it](one-ranks-record-of-frozen-layers.md).

**Showed.** A distributed checkpoint was saved between a frozen layer's last outer step and its averaging, and loaded on a mesh of (2, 1) in place of (1, 2). The layer took one outer step too many, with no error.

**Cause.** As many ranks were taken to mean the same shards. No digest matched, so the layer seemed to have been trained again.

**Fix.** The checkpoint has a digest of every rank's placements, place in the mesh, shapes and types. Digests of shards are compared only if that matches.

**Cost.** One more number in the exchange.

**The rest.** With other shards a resume still went by one rank's letters, so if that rank's shard was empty, the layer took one outer step more.
The checkpoint now has a sum of a hash of each element, which is the same however the layer is cut. An older checkpoint that cannot tell is refused with other shards.

**Test.** `test_so_it_does_on_another_mesh_of_as_many_ranks` and `test_so_it_does_with_other_shards_though_one_was_empty` in `test_diloco_frozen.py`.
