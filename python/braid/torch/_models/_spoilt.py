"""The gradients that a failed backward pass has left, which are neither the old nor the new, and must be cleared before use."""

from __future__ import annotations

import functools
import weakref
from typing import Any, Iterable

import torch
from torch.optim.optimizer import register_optimizer_step_pre_hook
from torch.utils.weak import WeakIdKeyDictionary

from ...errors import BraidError
from .._compat.autograd import NO_PASS, backward_pass
from .._data._staging import local as local

Tensor = torch.Tensor

ADVICE = (
    "the last try was not finished, and left gradients that are neither the old nor the new: "
    "call zero_grad(), after any iteration(), and do the whole iteration again, every accumulated pass included"
)


def is_clear(parameter: Tensor) -> bool:
    return parameter.grad is None or not local(parameter.grad).any()


class Spoilt:
    """Refuses a pass that would add to one if the script has cleared none of them, and an optimizer's step if it would read one.

    A script need not clear them all. No optimizer may hold some, and a GAN clears its critic's only before their next use.
    """

    def __init__(self) -> None:
        self._hooks = WeakIdKeyDictionary()  # by parameter
        self._latest = WeakIdKeyDictionary()  # those of the last failure, until the script has cleared one
        self._looked_in = NO_PASS
        self._watches_optimizers = False

    def add(self, parameters: Iterable[Tensor], has_cleared: bool = False) -> None:
        """``has_cleared`` says that the script may have cleared all that it means to."""
        for parameter in parameters:
            if not parameter.requires_grad or is_clear(parameter):
                continue
            if not has_cleared:
                self._latest[parameter] = None
            if parameter not in self._hooks:
                # Look just before a gradient is added, since many loops call zero_grad() after the forward pass.
                self._hooks[parameter] = parameter.register_hook(functools.partial(self._before_adding, weakref.ref(parameter)))
            if not self._watches_optimizers:
                self._watches_optimizers = True
                register_optimizer_step_pre_hook(self._before_step)

    def look(self, parameters: Iterable[Tensor]) -> None:
        """Gradients are about to be added to these, and not by autograd."""
        watched = [parameter for parameter in parameters if parameter in self._hooks] if self._hooks else []
        if watched and not self._looked_in == backward_pass() != NO_PASS:
            self._release_cleared()
            self._looked_in = backward_pass()
        if any(parameter in self._latest for parameter in watched):  # the others may be of a model that has been given up
            raise BraidError(ADVICE)

    def _before_adding(self, parameter: weakref.ref[Tensor], gradient: Tensor) -> None:
        self.look([parameter()])

    def _release_cleared(self) -> None:
        for parameter in [parameter for parameter in self._hooks if is_clear(parameter)]:
            self._hooks.pop(parameter).remove()
            if parameter in self._latest:
                self._latest.clear()

    def _before_step(self, optimizer: torch.optim.Optimizer, args: tuple[Any, ...], kwargs: dict[str, Any]) -> None:
        if not self._hooks or any(map(callable, (*args, *kwargs.values()))):  # a closure has yet to clear them
            return
        held = [parameter for group in optimizer.param_groups for parameter in group["params"] if parameter in self._hooks]
        if not all(map(is_clear, held)):
            raise BraidError(ADVICE)


spoilt = Spoilt()
