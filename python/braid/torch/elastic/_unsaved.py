"""Buffers with persistent=False, which no state_dict() has. Nothing tells a cache from state, so they are treated as DDP does.

    Every site begins with the first one's. So those that no pass has written travel with each state.
    Those that DDP would keep equal among its ranks must stay equal among the sites, and are compared after a forward pass.
"""

from __future__ import annotations

from collections.abc import Iterable, Mapping

import torch
from torch.nn.parallel import DistributedDataParallel

from ...errors import BraidError
from .._compat.autograd import version_of
from .._compat.buffers import slots
from .._data._staging import local
from .._models._guard import digest
from ._values import is_dense

Tensor = torch.Tensor
Index = tuple[list[str], dict[str, int]]

_SMALL = 4096  # elements. A write through .data shows only in the values, so those of a small buffer are always read


def advice_on(name: str) -> str:
    return (
        "DDP would keep that buffer equal, but it is in no state_dict(): register it with persistent=True, "
        f"or call ignore({name.rpartition('.')[2]!r}) before the loop if each site may have its own"
    )


class Unsaved:
    """Those of some models.

    Attributes:
        ignored: The names of what may be each site's own: see Elastic.ignore().
    """

    def __init__(self, models: Iterable[torch.nn.Module]) -> None:
        self._models = list(models)
        self.ignored: set[str] = set()
        self._slots: dict[str, tuple[torch.nn.Module, str]] = {}
        self._kept_equal: list[str] = []
        self._known: dict[str, tuple[Tensor, int, int]] = {}  # each with its version and its digest
        self._first: dict[str, int] = {}
        self._attributes: dict[str, int] = {}

    def ignores(self, name: str) -> bool:
        return bool(self.ignored) and any(f".{ignored}." in f".{name}." for ignored in self.ignored)

    def begin(self, attributes: dict[str, int]) -> None:
        """Training begins. ``attributes`` are digests of the modules' plain ones, any of which may be the key of a cache."""
        for number, model in enumerate(self._models):
            own = {name: slot for name, slot in slots(model, persistent=False).items() if not self.ignores(name)}
            self._slots |= {f"{number}.{name}" if number else name: slot for name, slot in own.items()}
        wrappers = [each for model in self._models for each in model.modules() if isinstance(each, DistributedDataParallel)]
        broadcast = {
            slot
            for ddp in wrappers
            for name, slot in slots(ddp.module, persistent=False).items()
            if ddp.broadcast_buffers and name not in ddp.parameters_to_ignore
        }
        self._kept_equal = [name for name, slot in self._slots.items() if slot in broadcast]
        self._attributes = {name: number for name, number in attributes.items() if not self.ignores(name)}
        self._first = dict(self.digests())

    def _all(self) -> dict[str, Tensor]:
        buffers = {name: getattr(module, key, None) for name, (module, key) in self._slots.items()}
        return {name: buffer for name, buffer in buffers.items() if isinstance(buffer, Tensor) and is_dense(local(buffer))}

    def digests(self, names: Iterable[str] | None = None, afresh: bool = False) -> list[tuple[str, int]]:
        """Of them all, or of those named. One that is None has 0."""
        buffers = self._all()
        names = self._slots if names is None else names
        return [(name, self._digest(name, buffers[name], afresh) if name in buffers else 0) for name in names]

    def _digest(self, name: str, buffer: Tensor, afresh: bool) -> int:
        if buffer.is_inference() or (buffer.is_cpu and buffer.numel() <= _SMALL):
            return digest(buffer)
        known = self._known.get(name)
        if afresh or known is None or known[0] is not buffer or known[1] != version_of(buffer):
            known = self._known[name] = buffer, version_of(buffer), digest(buffer)
        return known[2]

    def to_compare(self) -> list[tuple[str, int]]:
        return self.digests(self._kept_equal)

    def _unwritten(self) -> dict[str, Tensor]:
        now = dict(self.digests(afresh=True))
        return {name: local(buffer).detach() for name, buffer in self._all().items() if now[name] == self._first[name]}

    def save(self) -> tuple[Index, list[Tensor]]:
        unwritten = self._unwritten()
        return (list(unwritten), self._attributes if unwritten else {}), list(unwritten.values())

    @torch.no_grad()
    def load(self, index: Index, tensors: Mapping[int, Tensor]) -> None:
        (names, attributes), unwritten = index, self._unwritten()
        for place, name in enumerate(names):
            own, theirs = unwritten.get(name), tensors[place]
            if own is None or (own.shape, own.dtype) != (theirs.shape, theirs.dtype) or digest(own) == digest(theirs):
                continue
            if unlike := attributes.items() ^ self._attributes.items():
                key, own_name = min(unlike)[0].partition(".")[2], name.rpartition(".")[2]
                raise BraidError(
                    f"the buffer {name} is not the other sites', and may be a cache, since the attribute {key!r} is not theirs "
                    f"either: register it with persistent=True, or call ignore({own_name!r}) if each site may have its own"
                )
            with torch.inference_mode(own.is_inference()):
                own.copy_(theirs)
        now = dict(self.digests(afresh=True))
        self._first |= {name: now[name] for name in unwritten}
