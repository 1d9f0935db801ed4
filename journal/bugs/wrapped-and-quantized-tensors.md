# Wrapped tensors broke a call, and quantized ones crashed it

**Found by** an independent check of the PyTorch client.

**Showed.** A `RowwiseParallel` output raised or hung in a collective. A call inside `torch.func.grad` or `FakeTensorMode` raised an internal error. A `qint8` tensor was a segmentation fault.

**Cause.** Braid's methods lie above the dispatcher, which unwraps for Gloo. Its check listed what it refused, and its threads touched the rest.

**Fix.** The caller's thread waits and unwraps. Any tensor that is then not plain raises `TypeError`.

**Cost.** Fake tensors are refused, where Gloo does nothing with them.

**Test.** `test_odd_tensors.py`.
