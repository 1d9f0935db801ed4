# An exception inside an FSDP2 forward pass left DiLoCo no checkpoint

**Found by** an independent attempt to break the fixes of DiLoCo's loop and schedulers.

**Showed.** The sites' models differed, and `diloco.state_dict()` raised that the model had other parameters.

**Cause.** Amid a forward pass, FSDP2's `reshard()` leaves the root's whole parameters in place.

**Fix.** Whatever reads the site's model first rewinds the units whose pass was cut short. At first it rewound a live pass too, as under a signal's handler. It now does so only outside any module's call.

**Test.** `test_diloco_breaks.py`: `test_an_exception_in_a_sharded_forward_pass_leaves_one_model_and_a_checkpoint`.
