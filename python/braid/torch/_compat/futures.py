"""PyTorch's futures."""

from __future__ import annotations

import functools
from collections.abc import Callable
from typing import Any

import torch


def check_on_wait(future: torch.futures.Future[Any], check: Callable[[], Any]) -> None:
    """Have whoever takes the future's value in Python call ``check`` first, which may raise."""
    future._set_unwrap_func(lambda value: check())


def is_future_done(future: Any) -> bool:
    return torch._C.Future.done(future)


def around_collect_all(replace: Callable[[list[Any], Any], Any]) -> None:
    """Have collect_all() and wait_all() use the future that ``replace`` makes, of their arguments and PyTorch's own."""
    collect_all = torch._C._collect_all
    torch._C._collect_all = lambda futures: replace(futures, collect_all(futures))


def wait_by_method(kinds: tuple[type, ...]) -> None:
    """Have torch.jit.wait() call the wait() of such futures. Its own keeps the interpreter's lock, so no thread of Python's could complete them."""
    wait = torch._C.wait
    torch._C.wait = functools.wraps(wait)(lambda future: future.wait() if isinstance(future, kinds) else wait(future))
