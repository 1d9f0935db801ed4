"""Whether the script has gone on to another iteration or back to the same, as far as its optimizers and gradients show."""

from __future__ import annotations

import functools
from typing import Any, Iterable

import torch
from torch.optim.optimizer import register_optimizer_step_post_hook

from . import _compat
from ._spoilt import is_clear

_updates = [0]


@functools.cache
def count_updates() -> None:
    """Call it on the caller's thread, once it matters: a run with no failure has no hook."""

    def count(*unused: Any) -> None:
        _updates[0] += 1

    register_optimizer_step_post_hook(_compat.untraced_hook(count))


def updates() -> int:
    """How many steps optimizers have taken since count_updates()."""
    return _updates[0]


class Gradients:
    """Those that a model has at settle(). A script that clears them unused has begun its iteration again."""

    def __init__(self, parameters: Iterable[torch.Tensor] = ()) -> None:
        self._versions = [(parameter, _compat.version_of(parameter)) for parameter in parameters if not is_clear(parameter)]
        self._updates = updates()

    def were_discarded(self) -> bool:
        unused = self._updates == updates() and all(_compat.version_of(p) == version for p, version in self._versions)
        return unused and any(is_clear(parameter) for parameter, _ in self._versions)
