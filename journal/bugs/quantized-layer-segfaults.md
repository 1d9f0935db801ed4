# Under `Elastic`, a quantized layer ended the process with SIGSEGV

**Found by** an independent check of the clients.

**Showed.** A frozen `quantize_dynamic` layer, or a persistent `qint8` buffer, crashed every rank at the start. 0.2.0 did too.

**Cause.** The digest viewed a quantized tensor's memory as words, on which PyTorch crashes.

**Fix.** Such a tensor's digest is of its type, its integers and the values that they stand for. A persistent buffer then crashed where each step packs the buffers, so `Elastic` and DiLoCo now refuse one at once, with `TypeError`. One that first appears in a pass is not checked.

**Cost.** Each comparison makes a copy of it in floats.

**Test.** `test_a_quantized_layer_is_handed_over_and_compared` and `test_a_quantized_buffer_is_refused` in `test_elastic_values.py`.
