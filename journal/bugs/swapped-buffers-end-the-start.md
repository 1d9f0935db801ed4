# With PyTorch's swap flag, `Elastic` failed at the start

**Found by** an independent check of [the fix that caused it](compiled-ddp-keeps-its-own-buffers.md).

**Showed.** With `set_swap_module_params_on_conversion(True)`, a model with both kinds of buffer raised "Cannot swap t1 because it has weakref associated with it".

**Cause.** The search for keys held weak references to persistent buffers, which `load_state_dict()` swaps under that flag.

**Fix.** It holds them only to unsaved buffers. An alias of a persistent one goes by its values, which are loaded before they are compared.

**Cost.** None.

**Test.** `test_persistent_buffers_can_still_be_swapped` in `test_elastic_unsaved.py`.
