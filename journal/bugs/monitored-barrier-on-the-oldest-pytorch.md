# `dist.monitored_barrier()` was refused on PyTorch 2.11

**Showed.** "only implemented for GLOO backend", though the reference lists it.

**Found by** a run on the oldest PyTorch; whose, was not recorded.

**Cause.** That release looks at the backend's name.

**Fix.** Where it does, importing `braid.torch` wraps the function, and passes on any group that is not Braid's.

**Cost.** One more patch to PyTorch.

**Test.** `a_monitored_barrier` in `retry_ranks.py`, which `test_versions.py` runs on the oldest.
