# Sites kept their own buffers with `persistent=False`

**Closed** by [one rule in place of the guessing](../run-once.md#what-is-not-declared). The rest of this file is of the design before that.

**Showed.** With random Fourier features in such a buffer and a seed for each site, `Elastic` and DiLoCo averaged gradients of different functions, with no fault and no error. DDP broadcasts them.

**Found by** an independent check of the clients.

**Cause.** Only what `state_dict()` holds was handed over or compared.

**Fix.** They travel with the state, from each rank to its peer, at the start and on a return. A module takes all of its peer's or none:
all only if their names, shapes and types and the plain values in its attributes are the peer's, and each is an ordinary dense tensor. Checkpoints are as they were.

**A failed attempt** decided buffer by buffer, by shape and type alone. A second independent check found three new bugs in it.
A Llama with dynamic RoPE got a stretched `inv_freq` without `max_seq_len_cached`, and never reset it. A cache's length was taken without the cache.
A large sparse buffer, a subclass or an MKL-DNN tensor ended every site at the start.
To hand over the attributes too was rejected: they are where a site keeps what is its own.

**Cost.** The state is larger by those buffers at every rank. Members whose caches differ share different bytes, so a site that returns may wait for all to answer, and then fetch from one.

**Test.** `test_what_ddp_would_keep_equal_may_not_drift_apart` and `test_sites_get_unsaved_buffers_at_the_start_and_on_a_return`.

**Still open.** What a site's own passes write to one stays that site's, as running statistics do. For those that are not handed over, see [unsaved-buffers-stay.md](unsaved-buffers-stay.md).
To send them in each step the sites would first have to agree on their sizes, and every mask and table would cross the network in every iteration. That was not tried.
To compare them would refuse a rotary embedding that rescales by its batch. `test_what_passes_write_to_an_unsaved_buffer_ends_the_same` is expected to fail.
