"""PyTorch over Braid. Importing this registers the "braid" backend.

    import braid.torch
    torch.distributed.init_process_group("braid")

With that alone, each collective, and each backward() of a DDP model, is a step
that has committed when it is complete. To put more into one step, call begin()
before them and commit() before the optimizer's update.

For FSDP2, call hsdp(model). To keep another backend inside the site, use Sync and ddp_hook instead.
To go on when a site is lost, add Elastic to those.
"""

from .backend import BraidProcessGroup, abort, begin, commit, resolve, settle
from .elastic import Elastic
from .fsdp import hsdp
from .hook import ddp_hook
from .sync import Sync

__all__ = ["BraidProcessGroup", "Elastic", "Sync", "abort", "begin", "commit", "ddp_hook", "hsdp", "resolve", "settle"]
