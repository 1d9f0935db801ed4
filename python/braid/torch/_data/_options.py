"""A collective's options, from whichever of PyTorch's overloads its caller chose."""

from __future__ import annotations

import functools
from collections.abc import Callable
from datetime import timedelta
from typing import Any, NamedTuple

from torch.distributed import ReduceOp

from ..._arrays import Reduction
from ..._threads import T
from .._compat.tensors import on_plain_tensors

_REDUCTIONS: list[tuple[Any, Reduction]] = [
    (ReduceOp.SUM, "sum"),
    (ReduceOp.AVG, "avg"),
    (ReduceOp.PRODUCT, "product"),
    (ReduceOp.MIN, "min"),
    (ReduceOp.MAX, "max"),
    (ReduceOp.BAND, "and"),
    (ReduceOp.BOR, "or"),
    (ReduceOp.BXOR, "xor"),
]
_ATTRIBUTES = {"op": "reduceOp", "root": "rootRank", "timeout": "timeout", "is_async": "asyncOp"}  # of PyTorch's objects


class Options(NamedTuple):
    op: Any = ReduceOp.SUM
    root: int = 0
    timeout: timedelta | None = None
    is_async: bool = True

    @property
    def reduction(self) -> Reduction:
        for known, name in _REDUCTIONS:
            if self.op == known:
                return name
        raise TypeError(f"the braid backend cannot reduce with {getattr(self.op, 'op', self.op)}: multiply first, and use SUM")


def overloaded(*names: str) -> Callable[[Callable[..., T]], Callable[..., T]]:
    """Let a method of tensors and Options take, after the tensors, either ``opts`` or these options and ``timeout``."""

    def decorate(method: Callable[..., T]) -> Callable[..., T]:
        count = method.__code__.co_argcount - 2

        @functools.wraps(method)
        def call(group: Any, *args: Any, **kwargs: Any) -> T:
            given = dict(zip((*names, "timeout"), args[count:]))
            given |= {name: kwargs.pop(name) for name in (*names, "timeout", "opts") if name in kwargs}
            if hasattr(opts := next(iter(given.values()), None), "timeout"):
                given = {name: getattr(opts, theirs) for name, theirs in _ATTRIBUTES.items() if hasattr(opts, theirs)}
            # Each overload has its own names for the tensors, but outputs always come first, and split sizes last.
            named = sorted(kwargs, key=lambda name: ("split" in name, not name.startswith("output")))
            return method(group, *args[:count], *map(kwargs.get, named), Options(**given))

        return on_plain_tensors(call)

    return decorate
