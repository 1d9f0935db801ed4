"""Until DiLoCo's last sync, the model is the site's own. A script that has left the loop must not take it for the common one.

So Braid must hear when the loop is left. Python tells it of the end of a `with` block, and of a `for` statement that alone
holds its iterator. Any other way of taking the iterations is refused.
"""

from __future__ import annotations

import contextlib
import dis
import functools
import inspect
from collections.abc import Callable, Iterator
from types import FrameType
from typing import Any

import torch

from ...errors import BraidError
from ._passed import Embargo

_LEFT = (
    "DiLoCo's loop was left before its last sync, so this model is not the other sites': call diloco.finish() first, "
    "or use it inside `with diloco.own_model():` if that is meant"
)
_UNSEEN = (
    "DiLoCo cannot tell when this loop is left, and each site would then keep its own model: put `with diloco:` around the loop, "
    "and use the model after that block. Only a plain `for iteration in diloco.iterations(n)`, outside any generator, needs none"
)
_IN_A_GENERATOR = (
    "a generator that holds `with diloco:` may never get to the end of that block, and each site would then keep its own model: "
    "put the block around the loop that uses the generator, outside any generator"
)
_GENERATORS = inspect.CO_GENERATOR | inspect.CO_ASYNC_GENERATOR


def _is_plain_for(frame: FrameType | None) -> bool:
    """Whether a `for` statement is asking for its iterator there. One in a generator may be left suspended."""
    if frame is None or frame.f_code.co_flags & _GENERATORS:
        return False
    ahead = [each.opname for each in dis.get_instructions(frame.f_code) if each.offset >= frame.f_lasti]
    return [name for name in ahead if name != "EXTENDED_ARG"][:2] == ["GET_ITER", "FOR_ITER"]


class _Parameters:
    """Stands in for one module's named_parameters(). A copy of the module has a plain one."""

    def __init__(self, module: torch.nn.Module, check: Callable[[], None]) -> None:
        self._module, self._check = module, check

    def __call__(self, *args: Any, **kwargs: Any) -> Any:
        self._check()
        return type(self._module).named_parameters(self._module, *args, **kwargs)

    def __reduce__(self) -> tuple[Any, ...]:
        return functools.partial, (type(self._module).named_parameters, self._module)


class OwnModel:
    """From refuse() to lift(), to save, copy or run the model raises, as does listing its parameters.

    Attributes:
        is_own: The loop has begun and has not ended, and the script has not said that it will keep the model.
        block: The frame that is inside `with diloco:`, if any.
    """

    def __init__(self, model: torch.nn.Module, warn: Callable[[str], None]) -> None:
        self._model, self._warn, self._allowed, self._guards = model, warn, 0, contextlib.ExitStack()
        self.is_own = False
        self.block: FrameType | None = None

    def refuse(self) -> None:
        self.lift()
        if not self.is_own:
            return
        self._warn("the loop was left before its last sync, so the model is this site's own until diloco.finish()")
        embargo = Embargo([self._model], self._check)
        self._guards.callback(embargo.lift)
        for module in self._model.modules():
            if not isinstance(module, torch.jit.ScriptModule) and "named_parameters" not in vars(module):
                self._guards.callback(module.register_forward_pre_hook(embargo, prepend=True).remove)
                vars(module)["named_parameters"] = _Parameters(module, self._check)
                self._guards.callback(vars(module).pop, "named_parameters", None)

    def lift(self) -> None:
        self._guards.close()

    @contextlib.contextmanager
    def allowed(self) -> Iterator[None]:
        self._allowed += 1
        try:
            yield
        finally:
            self._allowed -= 1

    def _check(self) -> None:
        if not self._allowed:
            raise BraidError(_LEFT)


class Iterations:
    """Those that ``take`` gives, until it gives None. Several loops may have some each."""

    def __init__(self, take: Callable[[], int | None], model: OwnModel) -> None:
        self._take, self._model = take, model

    def __iter__(self) -> Iterator[int]:
        frame = inspect.currentframe()
        return self._for_statement() if not self._model.block and _is_plain_for(frame and frame.f_back) else self

    def __next__(self) -> int:
        if not (block := self._model.block):
            raise BraidError(_UNSEEN)
        if block.f_code.co_flags & _GENERATORS and block.f_back:  # it is running, unlike that of a context manager
            raise BraidError(_IN_A_GENERATOR)
        return next(iter(self._take, None))

    def _for_statement(self) -> Iterator[int]:
        try:
            yield from iter(self._take, None)
        finally:
            self._model.refuse()
