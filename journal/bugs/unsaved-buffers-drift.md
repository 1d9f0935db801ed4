# Sites kept their own buffers with `persistent=False`

**Showed.** With random Fourier features in such a buffer and a seed for each site, `Elastic` and DiLoCo averaged gradients of different functions, with no fault and no error. DDP broadcasts them.

**Found by** an independent check of the clients.

**Cause.** Only what `state_dict()` holds was handed over or compared.

**Fix.** They travel with the state, from each rank to its peer, at the start and on a return. A rank keeps one whose shape or type differs from its peer's:
that is a cache, and an attribute of its module may say how long it is. Checkpoints are as they were.

**Cost.** The state is larger by those buffers at every rank. Members whose caches differ share different bytes, so a site that returns may wait for all to answer, and then fetch from one.

**Test.** `test_sites_get_unsaved_buffers_at_the_start_and_on_a_return` and `test_diloco_starts_from_the_first_sites_unsaved_buffers`.

**Still open.** What a site's own passes write to one stays that site's, as running statistics do, and one that grows or is first set in a pass is not handed to a site that returns.
To send them in each step the sites would first have to agree on their sizes, and every mask and table would cross the network in every iteration. That was not tried.
To compare them would refuse a rotary embedding that rescales by its batch. `test_what_passes_write_to_an_unsaved_buffer_ends_the_same` is expected to fail.
