# A distributed checkpoint kept one rank's record of DiLoCo's frozen layers

**Found by** reading [the fix for a resume](resume-moves-a-frozen-layer.md), and then shown on three sites of two ranks.

**Showed.** A layer that had just been frozen took one outer step too many after a resume, with no error.

**Cause.** Of a string that every rank gives, a distributed checkpoint keeps one. A rank whose shard of the layer was empty wrote that it needed nothing, and the other rank lost its note that the layer was due only to be averaged.

**Fix.** Before each round the site's ranks swap their digests of the weights that were still at their last sync. A checkpoint has one number for each weight, made of them all and so the same at every rank.
After a resume the ranks make that number again from what they have loaded. A weight is only averaged if it matches.

**Turned down.** An empty shard could say "to be averaged", but cannot see that the layer has been trained again since. `state_dict()` cannot ask the other ranks, since a script may call it at one alone.

**Cost.** One more small exchange inside the site in each round, and two while a layer is frozen. A checkpoint that is loaded by another number of ranks, or [on another mesh](another-mesh-moves-a-frozen-layer.md), has other shards, and goes by one rank's letters as before.

**Test.** `test_so_it_does_from_a_distributed_checkpoint` in `test_diloco_frozen.py`. It sees to it that the empty rank's string is the one that is kept.
