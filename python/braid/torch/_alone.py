"""Refuses to train one site by itself in a run of several, whichever trainer or loop does so.

Only BRAID_SITES shows that a script which never names Braid was meant for several sites.
"""

from __future__ import annotations

import functools
import os
from collections.abc import Callable
from contextlib import suppress
from datetime import timedelta
from typing import Any

import torch.distributed as dist
from torch.optim.optimizer import Optimizer, register_optimizer_step_post_hook, register_optimizer_step_pre_hook
from torch.utils.weak import WeakIdKeyDictionary

from .._lasting import LastingConnection
from ..errors import AgentError
from ..job import locate
from . import _compat

_ALONE = (
    "BRAID_SITES names several sites, but the trainer's world lies in one, which would train by itself: "
    'call torch.distributed.init_process_group("braid") first, or make Elastic, DiLoCo or ProcessGroupBraid first, '
    "or unset BRAID_SITES"
)
_OTHER_RANKS = timedelta(seconds=10)  # they may never come. If they come later, the last of them refuses
_stepped = WeakIdKeyDictionary()  # optimizers
_expects_others = False


def expect_other_sites() -> None:
    """For torchft, which may train before its first quorum, and so before any job has met another site."""
    global _expects_others
    _expects_others = True


def _may_be_alone() -> bool:
    return "," in os.environ.get("BRAID_SITES", "").strip(", ") and not (LastingConnection.has_met_other_sites or _expects_others)


@functools.cache
def refuse_to_train_alone() -> None:
    with suppress(AgentError, RuntimeError):  # some rank has no agent, or does not train
        if _may_be_alone() and len(_sites_of_the_world()) == 1:
            raise ValueError(_ALONE)


def _sites_of_the_world() -> set[bytes]:
    site = locate()[0]
    if not dist.is_initialized():
        return {site.encode()}
    store, keys = _compat.groups.default_store(), [f"braid/site of/{rank}" for rank in range(dist.get_world_size())]
    store.set(keys[dist.get_rank()], site)
    store.wait(keys, _OTHER_RANKS)
    return set(store.multi_get(keys))


def watch_new_optimizers() -> None:
    def add(theirs: Callable[..., None], *args: Any, **kwargs: Any) -> None:
        theirs(*args, **kwargs)
        if _may_be_alone():
            _watch_steps()

    _compat.groups.wrap(Optimizer, "add_param_group", add)


@functools.cache
def _watch_steps() -> None:
    """An optimizer's first step, or any at a rate of 0, may only make its state, for a checkpoint to fill."""

    def check(optimizer: Optimizer, *unused: Any) -> None:
        if optimizer in _stepped and dist.is_initialized():
            if _may_be_alone() and any(group.get("lr") != 0 for group in optimizer.param_groups):  # last, as it may be on a GPU
                refuse_to_train_alone()

    def note(optimizer: Optimizer, *unused: Any) -> None:
        _stepped[optimizer] = None

    register_optimizer_step_pre_hook(_compat.dynamo.untraced_hook(check))
    register_optimizer_step_post_hook(_compat.dynamo.untraced_hook(note))
