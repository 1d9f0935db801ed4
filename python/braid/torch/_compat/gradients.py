"""Keeps a script's hooks from the ``.grad`` of sharded parameters, while it lacks a sum that FSDP2 would have put there."""

from __future__ import annotations

import sys
import threading
from collections.abc import Callable, Iterable
from typing import Any

import torch

from .autograd import any_thread_in_backward

_UNDER_WAY = "inside backward(), this gradient still lacks the sites' sum: use .grad, and step the optimizer, after backward()"
_AWARE = "braid.", "torch.distributed.fsdp."

_lock = threading.RLock()
_withheld: dict[int, torch.Tensor] = {}
_classes: set[type] = set()  # that have the property. Only for so long, as a compiled optimizer would trace into it


def withhold(parameters: Iterable[torch.Tensor]) -> None:
    """They must be DTensors. It lasts until release(), or until one is used while no pass runs, as after an exception."""
    with _lock:
        for parameter in parameters:
            _withheld[id(parameter)] = parameter
            _classes.add(kind := type(parameter))
            if "grad" not in vars(kind):
                kind.grad = _GUARDED  # type: ignore[assignment]


def release() -> None:
    with _lock:
        _withheld.clear()
        for kind in _classes:
            if vars(kind).get("grad") is _GUARDED:
                delattr(kind, "grad")


def _guarded(access: Callable[..., Any]) -> Callable[..., Any]:
    def accessing(tensor: torch.Tensor, *value: Any) -> Any:
        if id(tensor) in _withheld:
            if not any_thread_in_backward():
                release()
            elif not sys._getframe(1).f_globals.get("__name__", "").startswith(_AWARE):
                raise ValueError(_UNDER_WAY)
        return access(tensor, *value)

    return accessing


_GUARDED = property(*(_guarded(getattr(torch.Tensor.grad, name)) for name in ("__get__", "__set__", "__delete__")))  # type: ignore[arg-type]
