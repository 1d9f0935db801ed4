"""Tells whether an optimizer stepped before its schedulers did, and so at other rates than its iteration ended with."""

from __future__ import annotations

import copy
import functools
import weakref
from collections.abc import Callable
from typing import Any

import torch
from torch.optim.lr_scheduler import LRScheduler
from torch.optim.optimizer import Optimizer, register_optimizer_step_pre_hook

from .._compat.dynamo import untraced_hook
from .._compat.groups import wrap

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


@functools.cache
def _watch_schedules(kind: Any) -> None:
    """By their class, since a scheduler's own attributes are in its state_dict()."""

    def step(theirs: Callable[..., Any], schedule: LRScheduler, /, *args: Any, **kwargs: Any) -> Any:
        watching = [] if torch.compiler.is_compiling() else [each for each in _watching if each.given is schedule]
        for each in watching:
            each.note_changes()
        result = theirs(schedule, *args, **kwargs)
        for each in watching:
            each.excuse_changes()
        return result

    wrap(kind, "step", step)


class FirstSteps:
    """Where each scheduler was at its optimizer's first step since watch(). What the ``given`` one changes is laid to none."""

    def __init__(self, find: Callable[[], list[LRScheduler]], given: LRScheduler | None) -> None:
        self._find, self.given = find, given
        self._changed: set[int] = set()  # the ids of those whose rates changed before a step of the given one
        self._seen: dict[int, tuple[LRScheduler, int, Rates]] = {}  # by id

    def watch(self) -> None:
        self._seen, self._changed = {}, set()
        _watch_steps()
        _watching.add(self)

    def stop(self) -> None:
        _watching.discard(self)

    def note(self, optimizer: Optimizer) -> None:
        for each in self._find():
            if id(each) not in self._seen and each.optimizer.param_groups is optimizer.param_groups:  # as a wrapper's are
                self._seen[id(each)] = each, int(each.last_epoch), rates_of(each.optimizer)
                kind: Any = type(self.given)
                if hasattr(kind, "step"):
                    _watch_schedules(kind)

    def note_changes(self) -> None:
        self._changed = self._all_changed()

    def excuse_changes(self) -> None:
        self._seen = {key: (each, at, rates_of(each.optimizer)) for key, (each, at, _) in self._seen.items()}

    def _all_changed(self) -> set[int]:
        return self._changed | {id(each) for each, _, rates in self._seen.values() if rates != rates_of(each.optimizer)}

    def lag(self) -> int | None:
        """The most steps that one has taken since, if its rates have changed. None if no optimizer has stepped."""
        changed = self._all_changed()
        lags = [abs(int(each.last_epoch) - at) * (id(each) in changed) for each, at, _ in self._seen.values()]
        return max(lags, default=None)
