"""The gradients of a model that neither DDP nor FSDP2 wraps. Only its optimizer shows them."""

from __future__ import annotations

import functools
import weakref
from collections.abc import Callable, Iterable
from typing import Any

import torch
from torch.optim.optimizer import Optimizer, register_optimizer_step_pre_hook
from torch.utils.weak import WeakIdKeyDictionary

from ...errors import BraidError
from .. import _compat
from .._steps._tries import Recoverer
from ._spoilt import ADVICE, is_clear

Tensor = torch.Tensor

_optimizers = WeakIdKeyDictionary()
_leftovers = WeakIdKeyDictionary()  # by parameter


def follow_new_optimizers() -> None:
    def add(theirs: Callable[..., None], optimizer: Optimizer, *args: Any, **kwargs: Any) -> None:
        theirs(optimizer, *args, **kwargs)
        _optimizers[optimizer] = None

    _compat.groups.wrap(Optimizer, "add_param_group", add)


def _parameters_of(optimizers: Iterable[Optimizer]) -> list[Tensor]:
    groups = [group for optimizer in optimizers for group in optimizer.param_groups]
    return [each for group in groups for each in group["params"] if each.requires_grad and not hasattr(each, "to_local")]


class _Gradient:
    """A parameter's, as it was."""

    def __init__(self, grad: Tensor) -> None:
        self._grad, self._version = weakref.ref(grad), _compat.autograd.own_version_of(grad)

    def is_of(self, parameter: Tensor) -> bool:
        return parameter.grad is not None and parameter.grad is self._grad()

    def is_untouched_in(self, parameter: Tensor) -> bool:
        return self.is_of(parameter) and _compat.autograd.own_version_of(parameter.grad) == self._version


class _Leftover(_Gradient):
    """What a try has left, until the script clears or overwrites it."""

    def __init__(self, parameter: Tensor, grad: Tensor) -> None:
        super().__init__(grad)
        self._was_added_to, self._parameter = False, weakref.ref(parameter)
        self._hook = parameter.register_hook(self._before_adding)

    def counts_twice_in(self, parameter: Tensor) -> bool:
        return self._was_added_to and self.is_of(parameter) and not is_clear(parameter)

    def _before_adding(self, gradient: Tensor) -> None:
        parameter = self._parameter()
        assert parameter is not None
        self._was_added_to |= self.is_untouched_in(parameter)
        if not self.counts_twice_in(parameter):
            self._was_added_to = False
            self._hook.remove()


@functools.cache
def _check_steps() -> None:
    def check(optimizer: Optimizer, args: tuple[Any, ...], kwargs: dict[str, Any]) -> None:
        has_closure = any(map(callable, (*args, *kwargs.values())))  # which has yet to clear them
        for parameter in _parameters_of([optimizer]) if _leftovers and not has_closure else []:
            if parameter in _leftovers and _leftovers[parameter].counts_twice_in(parameter):
                raise BraidError(ADVICE)
            _leftovers.pop(parameter, None)

    register_optimizer_step_pre_hook(_compat.dynamo.untraced_hook(check))


class Unwrapped(Recoverer):
    """Refuses an optimizer's step on gradients to which a try and its retry have both added."""

    def __init__(self) -> None:
        self._first = WeakIdKeyDictionary()  # by parameter, as the iteration began

    def begin_try(self, iteration: str, again: bool) -> None:
        if not again:
            self._first.clear()
        for parameter in _parameters_of(list(_optimizers)):
            if parameter.grad is None:
                continue
            if not again:
                self._first[parameter] = _Gradient(parameter.grad)
            elif not (parameter in self._first and self._first[parameter].is_untouched_in(parameter)):
                _leftovers[parameter] = _Leftover(parameter, parameter.grad)
                _check_steps()
