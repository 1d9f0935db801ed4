# On PyTorch 2.11, FSDP2 with tensor parallelism could not start under `Elastic` or DiLoCo

**Found by** an independent check of the clients.

**Showed.** On a mesh of 2 x 2, every rank raised `UnpicklingError` in the first hand-over. 0.2.0 did too.

**Cause.** The state's description holds `_StridedShard`, which 2.11 does not let `torch.load(weights_only=True)` make.

**Fix.** That class is allowed while a state is unpacked.

**Cost.** None.

**Test.** `test_the_placement_of_fsdp_under_tensor_parallelism_travels` in `test_elastic_values.py`. Only on 2.11 does it fail without the fix.
