# Under `Elastic`, a quantized layer ended the process with SIGSEGV

**Found by** an independent check of the clients.

**Showed.** A frozen `quantize_dynamic` layer, or a persistent `qint8` buffer, crashed every rank at the start. 0.2.0 did too.

**Cause.** The state's digest viewed a quantized tensor's memory as words, on which PyTorch crashes.

**Fix.** In a state, such a tensor goes by its type, its integers and the values that they stand for.

**Cost.** Each comparison makes a copy of it in floats.

**Test.** `test_a_quantized_layer_is_handed_over_and_compared` in `test_elastic_values.py`.
