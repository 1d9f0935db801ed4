"""The gradients that a failed try has given to parameters that had none.

zero_grad(set_to_none=False) only makes them zeros, and an optimizer decays a weight whose gradient is zero.
"""

from __future__ import annotations

import functools
import weakref
from collections.abc import Callable, Iterable
from typing import Any

import torch
from torch.optim.optimizer import register_optimizer_step_pre_hook

from .._compat.dynamo import untraced_hook
from ._spoilt import is_clear

Tensor = torch.Tensor

_pending: weakref.WeakSet[Strays] = weakref.WeakSet()


@functools.cache
def _remove_before_optimizers() -> None:
    """The retry may make no pass through the model."""

    def remove(*unused: Any) -> None:
        for strays in list(_pending):
            strays.remove()

    register_optimizer_step_pre_hook(untraced_hook(remove))


class Strays:
    """One model's. They go only once the script has cleared them, since that shows that it has begun again."""

    def __init__(self, parameters: Callable[[], Iterable[Tensor]]) -> None:
        self._parameters = parameters
        self._without: list[Tensor] | None = None  # a gradient, as this try's first was about to be added
        self._of_failed_try: list[Tensor] = []

    @property
    def are_pending(self) -> bool:
        """Whether a try that made a backward pass has been begun again, and has made none since."""
        return self in _pending

    def begin_try(self, again: bool) -> None:
        if again and self._without is not None:
            self._of_failed_try = self._without
            _pending.add(self)
            _remove_before_optimizers()
        self._without = None

    def look(self) -> None:
        """A gradient is about to be added. Many loops call zero_grad() only after the forward pass."""
        if self._without is None:
            self.remove()
            self._of_failed_try = []
            _pending.discard(self)
            self._without = [parameter for parameter in self._parameters() if parameter.grad is None]

    @torch.no_grad()
    def remove(self) -> None:
        for parameter in filter(is_clear, self._of_failed_try):
            parameter.grad = None
