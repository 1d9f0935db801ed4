"""PyTorch over Braid. Importing this registers the "braid" backend.

    import braid.torch
    torch.distributed.init_process_group("braid")

Launch that at every site, and the sites' ranks are one world. DDP needs nothing more; for FSDP2, call
hsdp(model). To go on when a site is lost, use Elastic.

The rest is for those who choose what a step is, or go on after one has failed: see docs/python-reference.md.
"""

from .backend import BraidProcessGroup, abort, begin, commit, settle, site_group
from .elastic import Elastic
from .fsdp import hsdp
from .sync import Sync

__all__ = ["BraidProcessGroup", "Elastic", "Sync", "abort", "begin", "commit", "hsdp", "settle", "site_group"]
