"""Tells a script's own writes to the weights, such as a load, from its training."""

from __future__ import annotations

import functools
import weakref
from collections.abc import Iterable

import torch
from torch.optim.optimizer import register_optimizer_step_post_hook, register_optimizer_step_pre_hook


@functools.cache
def _watchers() -> weakref.WeakSet[Writes]:
    """Those in it hear of every optimizer's steps."""
    watchers: weakref.WeakSet[Writes] = weakref.WeakSet()

    @torch.compiler.disable
    def tell(is_stepping: bool) -> None:
        for watcher in list(watchers):
            watcher.tally(is_stepping)

    register_optimizer_step_pre_hook(lambda *unused: tell(True))
    register_optimizer_step_post_hook(lambda *unused: tell(False))
    return watchers


class Writes:
    """Counts each weight's writes since an iteration began, but for optimizers'. PyTorch counts none through ``.data``."""

    def __init__(self, weights: Iterable[torch.Tensor]) -> None:
        self._weights = list(weights)
        self.begin_iteration()
        self._usual = {hash(self._counts)}  # what whole iterations have written, as by clamping
        _watchers().add(self)

    def begin_iteration(self) -> None:
        self._counts, self._versions, self._is_stepping = (0,) * len(self._weights), self._read(), False

    def end_iteration(self) -> None:
        self.tally()
        self._usual.add(hash(self._counts))

    def are_usual(self) -> bool:
        self.tally()
        return hash(self._counts) in self._usual

    def tally(self, is_stepping: bool = False) -> None:
        versions = self._read()
        if not self._is_stepping:
            self._counts = tuple(count + new - old for count, new, old in zip(self._counts, versions, self._versions))
        self._versions, self._is_stepping = versions, is_stepping

    def _read(self) -> list[int]:
        return [weight._version for weight in self._weights]
