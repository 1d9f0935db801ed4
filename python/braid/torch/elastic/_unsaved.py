"""Buffers with persistent=False, which no state_dict() has, and which are handed over with the state all the same."""

from __future__ import annotations

import dataclasses
import enum
import types
import weakref
from collections.abc import Iterable, Iterator, Mapping
from typing import Any

import numpy as np
import torch

from .._compat.buffers import slots
from .._compat.modules import RECORDERS_MARK
from .._compat.tensors import is_plain
from .._data._staging import local
from .._models._guard import digest

Tensor = torch.Tensor
Index = dict[str, tuple[int, dict[str, tuple[int, bool]]]]

_NOT_OWN = {*vars(torch.nn.Module()), RECORDERS_MARK}


class Unsaved:
    """They may be caches, which each rank's own data sets, and which attributes or other buffers describe.

    So they are not compared, and a module takes all of its peer's or none: all only if the two are otherwise alike.
    """

    def __init__(self, models: Iterable[torch.nn.Module]) -> None:
        self._models = list(models)
        self._originals = {(name, key): weakref.ref(own[key]) for name, _, own in self._all() for key in own}

    def _all(self) -> Iterator[tuple[str, torch.nn.Module, dict[str, Tensor]]]:
        """Each module that has any, with its name, and those that are not None."""
        for number, model in enumerate(self._models):
            found: dict[str, tuple[torch.nn.Module, dict[str, Tensor]]] = {}
            for name, (module, key) in slots(model, persistent=False).items():
                if (buffer := getattr(module, key)) is not None:
                    found.setdefault(f"{number}.{name.rpartition('.')[0]}", (module, {}))[1][key] = buffer
            yield from ((name, module, buffers) for name, (module, buffers) in found.items())

    def save(self) -> tuple[Index, list[Tensor]]:
        """Each module's likeness, and each buffer's place in the list, since layers may share one, and if it was replaced."""
        places: dict[int, int] = {}
        index: Index = {}
        tensors: list[Tensor] = []
        for name, module, buffers in self._all():
            if (likeness := _likeness(module, buffers)) is None:
                continue
            index[name] = likeness, {}
            for key, buffer in buffers.items():
                if places.setdefault(id(buffer), len(tensors)) == len(tensors):
                    tensors.append(local(buffer).detach())
                original = self._originals.get((name, key))
                index[name][1][key] = places[id(buffer)], original is None or original() is not buffer
        return index, tensors

    @torch.no_grad()
    def load(self, index: Index, tensors: dict[int, Tensor]) -> None:
        """One that was replaced is replaced here too, since its module may keep the original to go back to."""
        for name, module, buffers in self._takers(index):
            for key, buffer in buffers.items():
                place, was_replaced = index[name][1][key]
                own, theirs = local(buffer), tensors[place]
                if digest(own) == digest(theirs):
                    continue
                if own is buffer and (was_replaced or 0 in own.stride()):
                    tensors[place] = theirs.to(own.device)
                    setattr(module, key, tensors[place])
                else:
                    with torch.inference_mode(own.is_inference()):
                        own.detach().copy_(theirs)

    def _takers(self, index: Index) -> list[tuple[str, torch.nn.Module, dict[str, Tensor]]]:
        """The modules that are like their peers, and share no buffer with one that keeps its own."""
        everyone = list(self._all())
        names = {name for name, module, buffers in everyone if name in index and index[name][0] == _likeness(module, buffers)}
        while True:
            kept = {id(buffer) for name, _, buffers in everyone if name not in names for buffer in buffers.values()}
            bound = {name for name, _, buffers in everyone if name in names and not kept.isdisjoint(map(id, buffers.values()))}
            if not bound:
                return [entry for entry in everyone if entry[0] in names]
            names -= bound


def _can_travel(tensor: Tensor) -> bool:
    """Whether it is an ordinary dense tensor, or a DTensor of one, and no larger than its memory."""
    own = local(tensor)
    if type(own) not in (Tensor, torch.nn.Parameter) or own.layout != torch.strided or own.is_meta or not is_plain(own):
        return False
    return own.nbytes <= own.untyped_storage().nbytes()


def _likeness(module: torch.nn.Module, buffers: Mapping[str, Tensor]) -> int | None:
    """A number for the buffers' shapes and types and the values in the module's attributes, or None if a buffer cannot travel."""
    if not all(map(_can_travel, buffers.values())):
        return None
    shapes = sorted((key, tuple(local(buffer).shape), str(buffer.dtype)) for key, buffer in buffers.items())
    values = {key: _values(value) for key, value in vars(module).items() if key not in _NOT_OWN}
    # Those without values are left out, since FSDP2's have random names.
    return digest((shapes, sorted(item for item in values.items() if item[1])))


def _values(value: Any, within: tuple[int, ...] = ()) -> list[int]:
    """Digests of the plain values in it. Other objects give none, since they may differ between any two processes."""
    if isinstance(value, Tensor):
        return [digest((tuple(value.shape), digest(value)))] if _can_travel(value) else []
    if isinstance(value, np.ndarray) and not value.dtype.hasobject:
        return [digest((value.shape, value.tobytes()))]
    if isinstance(value, (int, float, complex, str, bytes, range, enum.Enum, torch.dtype, np.generic)):
        return [digest(value)]
    if id(value) in within:
        return []
    within = *within, id(value)
    if isinstance(value, types.SimpleNamespace) or dataclasses.is_dataclass(type(value)):
        value = getattr(value, "__dict__", {})
    if isinstance(value, (dict, set, frozenset)):
        items = value.items() if isinstance(value, dict) else value
        return sorted(digest(found) for item in items if (found := _values(item, within)))
    return [number for item in value for number in _values(item, within)] if isinstance(value, (list, tuple)) else []
