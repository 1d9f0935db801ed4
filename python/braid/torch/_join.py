"""DDP.join(): a rank that has run out of data answers the others' backward pass, in one step as they do.

It makes those calls outside any backward pass, where each would be a step by itself. Nothing in
the calls shows that they belong together, so the two methods of DDP that make them are wrapped.
They behave as before on any other backend.
"""

from __future__ import annotations

import functools
from typing import Any

from torch.nn.parallel import DistributedDataParallel

from .sync import Sync


def _sync_of(ddp: Any) -> Sync | None:
    sync = getattr(ddp.process_group, "sync", None)
    return sync if isinstance(sync, Sync) else None


@functools.cache
def install() -> None:
    match_buckets = DistributedDataParallel._match_all_reduce_for_bwd_pass
    match_unused = DistributedDataParallel._match_unused_params_allreduce

    def buckets(ddp: Any) -> None:
        sync = _sync_of(ddp)
        if sync:
            sync.begin()
        match_buckets(ddp)
        if sync and not ddp.find_unused_parameters:
            sync.commit()

    def unused(ddp: Any) -> None:
        match_unused(ddp)
        sync = _sync_of(ddp)
        if sync:
            sync.commit()

    DistributedDataParallel._match_all_reduce_for_bwd_pass = buckets
    DistributedDataParallel._match_unused_params_allreduce = unused
