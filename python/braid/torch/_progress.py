"""Counts of what takes a script on to another iteration, or may take it back to the same."""

from __future__ import annotations

import functools
from typing import Any, Iterable

import torch
from torch.optim.optimizer import register_optimizer_step_post_hook

from . import _compat

_counts = {"updates": 0, "setbacks": 0, "repeated": 0}
_last_updates: dict[int, int] = {}  # by the id of a parameter
_last_steps: dict[int, int] = {}  # by that of an optimizer


@functools.cache
def count_updates() -> None:
    """Call it on the caller's thread, since it changes what optimizers iterate over."""

    def count(optimizer: torch.optim.Optimizer, *unused: Any) -> None:
        _counts["updates"] += 1
        _counts["repeated"], _last_steps[id(optimizer)] = max(_counts["repeated"], _last_steps.get(id(optimizer), 0)), updates()
        _last_updates.update(dict.fromkeys(held_by(optimizer), updates()))

    register_optimizer_step_post_hook(_compat.untraced_hook(count))


def updates() -> int:
    """How many steps optimizers have taken since count_updates()."""
    return _counts["updates"]


def held_by(optimizer: torch.optim.Optimizer) -> set[int]:
    """The ids of its parameters."""
    return {id(parameter) for group in optimizer.param_groups for parameter in group["params"]}


def has_updated(parameters: Iterable[int], since: int) -> bool:
    """Whether an optimizer of a parameter with one of these ids has stepped since updates() gave that number."""
    return any(_last_updates.get(parameter, 0) > since for parameter in parameters)


def has_stepped_twice(since: int) -> bool:
    """Whether any one optimizer has."""
    return _counts["repeated"] > since


def count_setback() -> None:
    _counts["setbacks"] += 1


def setbacks() -> int:
    """How often this process has heard of a failure or called settle(), in any group."""
    return _counts["setbacks"]
