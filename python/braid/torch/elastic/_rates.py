"""Tells whether an optimizer stepped before its schedulers did, and so at other rates than its iteration ended with."""

from __future__ import annotations

import copy
import functools
import weakref
from collections.abc import Callable
from typing import Any

from torch.optim.lr_scheduler import LRScheduler
from torch.optim.optimizer import Optimizer, register_optimizer_step_pre_hook

from .._compat.dynamo import untraced_hook

Rates = list[dict[str, Any]]

_SCHEDULED = "lr", "momentum", "betas"  # what schedulers set in an optimizer's groups
_watching: weakref.WeakSet[FirstSteps] = weakref.WeakSet()


def rates_of(optimizer: Optimizer) -> Rates:
    return copy.deepcopy([{key: group[key] for key in _SCHEDULED if key in group} for group in optimizer.param_groups])


@functools.cache
def _watch_steps() -> None:
    def note(optimizer: Optimizer, *unused: Any) -> None:
        for each in list(_watching):
            each.note(optimizer)

    register_optimizer_step_pre_hook(untraced_hook(note))


class FirstSteps:
    """Where each scheduler was at its optimizer's first step since watch()."""

    def __init__(self, find: Callable[[], list[LRScheduler]]) -> None:
        self._find = find
        self._seen: dict[int, tuple[LRScheduler, int, Rates]] = {}  # by id

    def watch(self) -> None:
        self._seen = {}
        _watch_steps()
        _watching.add(self)

    def stop(self) -> None:
        _watching.discard(self)

    def note(self, optimizer: Optimizer) -> None:
        for each in self._find():
            if id(each) not in self._seen and each.optimizer.param_groups is optimizer.param_groups:  # as a wrapper's are
                self._seen[id(each)] = each, int(each.last_epoch), rates_of(each.optimizer)

    def lag(self) -> int | None:
        """The most steps that one has taken since, if its rates have changed. None if no optimizer has stepped."""
        lags = [abs(int(each.last_epoch) - at) * (rates != rates_of(each.optimizer)) for each, at, rates in self._seen.values()]
        return max(lags, default=None)
