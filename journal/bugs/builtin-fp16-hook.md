# DDP's built-in FP16 hook crashed the first backward pass

**Showed.** After the private `_register_builtin_comm_hook(FP16_COMPRESS)`, which works on Gloo, `backward()` died with "ProcessGroup::allreduce should return TensorList".

**Found by** an independent tester of the clients.

**Cause.** That hook is C++, and takes only a future whose value is a C++ list of tensors. Braid's futures hold Python objects.

**Fix.** Registering it on a group between sites raises at once, and names the public `fp16_compress_hook`, which does the same.

**Tried.** Nothing else.

**Cost.** Such a script must change one line. Braid patches one more method of DDP's.

**Test.** `the_builtin_fp16_hook_is_refused` in `setback_ranks.py`.
