"""PyTorch moves objects in two calls, of their sizes and of their bytes. No script sees the sizes, so both share one commit."""

from __future__ import annotations

from collections.abc import Callable, Sequence
from typing import cast

import torch

from . import _compat
from ._data._collectives import Collective
from ._steps._work import Work
from ._steps.sync import Sync


def start(sync: Sync, collectives: Sequence[Collective], call: Callable[[], Work]) -> Work:
    """Make any call. If the second never comes, the first's step ends before the next lone call, as a forward pass's does."""
    dtype = next((tensor.dtype for first in collectives for tensor in (*first.inputs, *first.outputs)), None)
    may_share = dtype in (torch.int64, torch.uint8) and sync._counts_steps and not _compat.autograd.in_backward()
    if not (may_share and _compat.stack.is_moving_objects()) or sync.is_open():
        return call()
    if dtype == torch.int64:
        try:
            sync.enter_forward(object())
            return call()
        finally:
            sync.enter_forward(None)
    try:
        sync.begin()
        call()
    finally:
        committed = sync.commit(async_op=True)
    return cast(Work, committed)
