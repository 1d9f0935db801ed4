"""PyTorch over Braid. Importing this registers the "braid" backend.

    import braid.torch
    torch.distributed.init_process_group("braid")

Launch that at every site, and the sites' ranks are one world. DDP needs nothing more; for FSDP2, call
hsdp(model). To go on when a site is lost, use Elastic, and to sync seldom, DiLoCo.

The rest is for those who choose what a step is: see docs/python-reference.md.
"""

from ._checkpoints import fetch_checkpoint
from ._hsdp import hsdp
from ._steps.sync import Sync
from .backend import BraidProcessGroup, abort, begin, commit, iteration, settle, site_group
from .elastic import Attributes, DiLoCo, Elastic, GlobalBatches

__all__ = [
    "Attributes", "BraidProcessGroup", "DiLoCo", "Elastic", "GlobalBatches", "Sync",
    "abort", "begin", "commit", "fetch_checkpoint", "hsdp", "iteration", "settle", "site_group",
]
