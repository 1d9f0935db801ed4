"""Counts of what takes a script on to another iteration, or may take it back to the same."""

from __future__ import annotations

import functools
import weakref
from typing import Any, Iterable

import torch
from torch.optim.optimizer import register_optimizer_step_post_hook

from . import _compat

_counts = {"updates": 0, "setbacks": 0}
_last_updates: weakref.WeakKeyDictionary[torch.optim.Optimizer, int] = weakref.WeakKeyDictionary()


@functools.cache
def count_updates() -> None:
    """Call it on the caller's thread, since it changes what optimizers iterate over."""

    def count(optimizer: torch.optim.Optimizer, *unused: Any) -> None:
        _last_updates[optimizer] = _counts["updates"] = updates() + 1

    register_optimizer_step_post_hook(_compat.untraced_hook(count))


def updates() -> int:
    """How many steps optimizers have taken since count_updates()."""
    return _counts["updates"]


def held_by(optimizer: torch.optim.Optimizer) -> set[int]:
    """The ids of its parameters."""
    return {id(parameter) for group in optimizer.param_groups for parameter in group["params"]}


def has_updated(parameters: Iterable[torch.Tensor], since: int) -> bool:
    """Whether an optimizer of any of these has stepped since updates() gave that number."""
    ids = set(map(id, parameters))
    return any(last > since and ids & held_by(optimizer) for optimizer, last in list(_last_updates.items()))


def count_setback() -> None:
    _counts["setbacks"] += 1


def setbacks() -> int:
    """How often this process has heard of a failure or called settle(), in any group."""
    return _counts["setbacks"]
