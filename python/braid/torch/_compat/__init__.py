"""All that Braid needs of PyTorch and PyTorch does not make public. No module outside this folder uses a private name.

When a release breaks something, the repair is here. test_versions.py runs on both ends of TESTED.
"""

from . import autograd, ddp, dynamo, fsdp, futures, gradients, groups, modules, stack, state_dicts, tensors, trainers, version

__all__ = [
    "autograd", "ddp", "dynamo", "fsdp", "futures", "gradients", "groups", "modules",
    "stack", "state_dicts", "tensors", "trainers", "version",
]
