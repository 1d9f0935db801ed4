"""How a script that run_ranks started makes its process group."""

import itertools
import os
from datetime import timedelta

import torch.distributed as dist

_turns = itertools.count()


def init_at_site(store, backend="braid"):
    """As under the site's own torchrun: it knows only the site's ranks, and shares a store only with them."""
    rank, size = int(os.environ["SITE_RANK"]), int(os.environ["SITE_SIZE"])
    dist.init_process_group(backend, f"file://{store}-{os.environ['BRAID_SITE']}-{next(_turns)}", timedelta(minutes=2), size, rank)


def spoil_next_step(sync):
    """Make the next step abort, though this rank goes on with it as if nothing had happened."""
    sync.begin()
    sync._pipeline.changes.wait(lambda: sync._open.step is not None)
    sync._open.step.request_abort("no")
