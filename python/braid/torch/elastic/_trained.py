"""The trained parameters as they were when an attempt began, so that one which fails leaves no trace in them.

A pass may write to them: it may move a teacher, scale an embedding's rows, or perturb weights and not get to undo that.
A write through .data shows only in the values, so all are copied, to host memory.
"""

from __future__ import annotations

import functools
import weakref
from collections.abc import Iterable

import torch
from torch.optim.optimizer import Optimizer, register_optimizer_step_post_hook

from .._compat.autograd import own_version_of
from .._compat.ddp import full_precision
from .._compat.dynamo import untraced_hook
from .._compat.tensors import is_plain
from .._data._staging import is_freed, local
from .._models._guard import digest

Tensor = torch.Tensor

_open: weakref.WeakSet[Trained] = weakref.WeakSet()  # those whose attempts have yet to end


@functools.cache
def _watch_optimizers() -> None:
    def note(optimizer: Optimizer, *unused: object) -> None:
        for trained in list(_open):
            trained.note_step(optimizer)

    register_optimizer_step_post_hook(untraced_hook(note))


def _shard_of(parameter: Tensor) -> Tensor:
    """FSDP2 may replace it in the first forward pass."""
    return local(full_precision(parameter))


def _is_ordinary(shard: Tensor) -> bool:
    return is_plain(shard) and shard.layout == torch.strided


def _copy_of(shard: Tensor, old: Tensor | None) -> Tensor:
    """The host waits for no GPU. The ``old`` copy's memory is used again."""
    if not _is_ordinary(shard):
        return shard.clone()
    if old is None or (old.shape, old.dtype) != (shard.shape, shard.dtype):
        old = torch.empty_like(shard, device="cpu", pin_memory=shard.is_cuda)
    return old.copy_(shard, non_blocking=shard.is_cuda)


class Trained:
    """For each attempt, call begin(), enter() and end(), and then put_back() if it has failed.

    Attributes:
        has_gradients: The attempt has begun to compute them.
        was_stepped: An optimizer has applied those, and its state cannot be put back.
    """

    def __init__(self, parameters: Iterable[Tensor]) -> None:
        self._parameters = {id(parameter): parameter for parameter in parameters}
        self._saved: dict[int, tuple[Tensor, Tensor]] = {}  # the memory of each, and a copy of that
        self._versions: dict[int, int] = {}
        self._early: set[int] = set()  # those that were written before the `with` block
        self._undone: set[int] = set()  # those of them that were put back
        self._place: object = None
        self.has_gradients = self.was_stepped = False
        _watch_optimizers()

    def begin(self, place: object) -> None:
        """``place`` is equal for the attempts at one iteration."""
        if place != self._place:
            self._place, self._undone = place, set()
        self.has_gradients = self.was_stepped = False
        self._take(key for key, parameter in self._parameters.items() if parameter.requires_grad)
        _open.add(self)

    @torch.no_grad()
    def _take(self, keys: Iterable[int]) -> None:
        shards = {key: _shard_of(self._parameters[key]) for key in keys}
        old = {key: values for key, (_, values) in self._saved.items()}
        self._saved = {
            key: (shard.data, _copy_of(shard.data, old.get(key)))
            for key, shard in shards.items()
            if not (shard.is_meta or (_is_ordinary(shard) and is_freed(shard)))
        }
        self._versions = {key: own_version_of(self._parameters[key]) for key in self._saved}

    def note_step(self, optimizer: Optimizer) -> None:
        """A step before the attempt's gradients is the end of an earlier iteration, and stays."""
        if any(id(parameter) in self._saved for group in optimizer.param_groups for parameter in group["params"]):
            if self.has_gradients:
                self.was_stepped = True
            else:
                self._take(list(self._saved))
                self._undone = set()

    def enter(self) -> bool:
        """Whether the script has repeated what it wrote this early in a failed attempt. It may believe that to be done."""
        self._early = {key for key, version in self._versions.items() if own_version_of(self._parameters[key]) != version}
        return self._early >= self._undone

    def end(self) -> None:
        _open.discard(self)

    @torch.no_grad()
    def put_back(self) -> None:
        for key, (memory, values) in self._saved.items():
            shard = _shard_of(self._parameters[key])
            before = digest(shard) if key in self._early else None
            if shard is self._parameters[key] and _is_ordinary(shard):
                shard.data = memory  # a pass may have given it another tensor's
            shard.data.copy_(values)
            if before is not None and before != digest(shard):
                self._undone.add(key)
