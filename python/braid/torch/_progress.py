"""Whether the script has gone on to another iteration or back to the same, as far as its optimizers and gradients show."""

from __future__ import annotations

import functools
from typing import Any, Callable, Iterable

import torch
from torch.optim.optimizer import register_optimizer_step_post_hook

from . import _compat
from ._spoilt import is_clear

_updates = [0]


@functools.cache
def count_updates() -> None:
    """Call it on the caller's thread, since it changes what optimizers iterate over."""

    def count(*unused: Any) -> None:
        _updates[0] += 1

    register_optimizer_step_post_hook(_compat.untraced_hook(count))


def updates() -> int:
    """How many steps optimizers have taken since count_updates()."""
    return _updates[0]


class Gradients:
    """A model's. A script that has them at settle(), and then clears them unused, has begun its iteration again."""

    def __init__(self, parameters: Callable[[], Iterable[torch.Tensor]]) -> None:
        count_updates()
        self._parameters = parameters
        self._weights: tuple[int, int] | None = None  # their stamp at the last forward pass
        self._at_settle: list[torch.Tensor] = []

    def note_forward(self) -> None:
        self._weights, self._at_settle = self._stamp(), []

    def note_settle(self) -> None:
        self._at_settle = self._at_settle or [parameter for parameter in self._parameters() if not is_clear(parameter)]

    def were_discarded(self) -> bool:
        return any(map(is_clear, self._at_settle)) and self._weights == self._stamp()

    def _stamp(self) -> tuple[int, int]:
        """Both are needed: weights may be changed by hand, and a foreach optimizer leaves a DTensor's version as it is."""
        return updates(), sum(_compat.version_of(parameter) for parameter in self._parameters() if parameter.requires_grad)
