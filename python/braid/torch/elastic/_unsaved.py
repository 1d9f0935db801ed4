"""Buffers with persistent=False, which no state_dict() has, and which are handed over with the state all the same."""

from __future__ import annotations

import dataclasses
import enum
import types
import weakref
from collections.abc import Callable, Iterable, Iterator, Mapping
from typing import Any

import numpy as np
import torch

from .._compat.buffers import slots
from .._data._staging import local
from .._layout import log
from .._models._guard import digest
from ._keys import NOT_OWN, Keys, Place, can_travel, printable

Tensor = torch.Tensor
Modules = dict[str, tuple[int, dict[str, tuple[int, bool, int | None]]]]
Index = tuple[Modules, dict[Place, int]]

_KEPT = "this rank keeps its own %s, which may be a cache, since %s is not its peer's: make the buffer persistent if it is state"


class Unsaved:
    """They may be caches, which each rank's own data sets, and which attributes or other buffers describe.

    So they are not compared, and a module takes all of its peer's or none: all only if the two are otherwise alike.
    One that has been written since the first hand-over may have its key anywhere. It is taken only if no such key can differ.
    """

    def __init__(self, models: Iterable[torch.nn.Module]) -> None:
        self._models = list(models)
        self._originals = {(name, key): weakref.ref(own[key]) for name, _, own in self._all() for key in own}
        self._first: dict[tuple[str, str], int | None] = {}  # the digests at the run's first hand-over, as far as they are known
        self._keys: Keys | None = None

    def _begin(self) -> Keys:
        """Until the first hand-over the script may be setting its models up."""
        if self._keys is None:
            everyone = list(self._all())
            self._first = {(name, key): digest(own[key]) for name, _, own in everyone for key in own if can_travel(own[key])}
            self._keys = Keys(self._models if any(slots(model, persistent=False) for model in self._models) else [])
        return self._keys

    def _is_written(self, name: str, key: str, buffer: Tensor) -> bool:
        return can_travel(buffer) and digest(buffer) != self._first.get((name, key))

    def _all(self) -> Iterator[tuple[str, torch.nn.Module, dict[str, Tensor]]]:
        """Each module that has any, with its name, and those that are not None."""
        for number, model in enumerate(self._models):
            found: dict[str, tuple[torch.nn.Module, dict[str, Tensor]]] = {}
            for name, (module, key) in slots(model, persistent=False).items():
                if (buffer := getattr(module, key)) is not None:
                    found.setdefault(f"{number}.{name.rpartition('.')[0]}", (module, {}))[1][key] = buffer
            yield from ((name, module, buffers) for name, (module, buffers) in found.items())

    def save(self) -> tuple[Index, list[Tensor]]:
        """Each module's likeness; each buffer's place in the list, as layers may share one, if it was replaced, and its digest.

        That digest is its first. If any has been written since, the attributes that have changed come too.
        """
        keys, any_is_written = self._begin(), False
        places: dict[int, int] = {}
        index: Modules = {}
        tensors: list[Tensor] = []
        for name, module, buffers in self._all():
            if (likeness := _likeness(module, buffers, keys)) is None:
                continue
            index[name] = likeness, {}
            for key, buffer in buffers.items():
                if places.setdefault(id(buffer), len(tensors)) == len(tensors):
                    tensors.append(local(buffer).detach())
                original = self._originals.get((name, key))
                was_replaced = original is None or original() is not buffer
                index[name][1][key] = places[id(buffer)], was_replaced, self._first.get((name, key))
                any_is_written = any_is_written or self._is_written(name, key, buffer)
        return (index, keys.changes() if any_is_written else {}), tensors

    @torch.no_grad()
    def load(self, index: Index, tensors: dict[int, Tensor]) -> None:
        """One that was replaced is replaced here too, since its module may keep the original to go back to."""
        modules, changes = index
        doubtful = self._doubtful(modules, tensors, self._begin().unlike(changes))
        alike = self._takers(modules, set())
        reasons = {
            name: doubtful[id(buffer)]
            for name, _, buffers in alike
            for key, buffer in buffers.items()
            if id(buffer) in doubtful and digest(local(buffer)) != digest(tensors[modules[name][1][key][0]])
        }
        for name, _, buffers in alike:
            if name in reasons:
                kept = ", ".join(f"{name.rstrip('.')}.{key}".partition(".")[2] for key in buffers)
                log.warning(_KEPT, kept, reasons[name].partition(".")[2])
        for name, module, buffers in self._takers(modules, set(reasons)) if reasons else alike:
            for key, buffer in buffers.items():
                place, was_replaced, first = modules[name][1][key]
                own, theirs = local(buffer), tensors[place]
                self._first[name, key] = first
                if digest(own) == digest(theirs):
                    continue
                if own is buffer and (was_replaced or 0 in own.stride()):
                    tensors[place] = theirs.to(own.device)
                    setattr(module, key, tensors[place])
                else:
                    with torch.inference_mode(own.is_inference()):
                        own.detach().copy_(theirs)

    def _doubtful(self, index: Modules, tensors: dict[int, Tensor], unlike: set[Place]) -> dict[int, str]:
        """By its id, each buffer that either side has written, and an attribute that differs and may be its key.

        The attributes of a module that writes such buffers itself are taken to describe only those in it, at any depth.
        """
        written: dict[str, list[Tensor]] = {}
        for name, _, buffers in self._all() if unlike else ():
            theirs = index[name][1] if name in index else {}
            for key, buffer in buffers.items():
                if self._is_written(name, key, buffer) or (key in theirs and digest(tensors[theirs[key][0]]) != theirs[key][2]):
                    written.setdefault(name, []).append(buffer)
        paths = dict(sorted(unlike))
        doubtful: dict[int, str] = {}
        for name, own in written.items():
            for holder, path in paths.items():
                if holder not in written or (holder != name and name.startswith(f"{holder.rstrip('.')}.")):
                    doubtful |= dict.fromkeys(map(id, own), path)
                    break
        return doubtful

    def _takers(self, index: Modules, keepers: set[str]) -> list[tuple[str, torch.nn.Module, dict[str, Tensor]]]:
        """The modules that are like their peers, and share no buffer with one that keeps its own, even by an attribute."""
        everyone, keys = list(self._all()), self._begin()
        names = {name for name, module, own in everyone if name in index and index[name][0] == _likeness(module, own, keys)}
        names -= keepers
        held = {name: _held(name, module, own, keys) for name, module, own in everyone}
        while True:
            kept = {buffer for name in held.keys() - names for buffer in held[name]}
            bound = {name for name in names if not kept.isdisjoint(held[name])}
            if not bound:
                return [entry for entry in everyone if entry[0] in names]
            names -= bound


def _held(name: str, module: torch.nn.Module, buffers: Mapping[str, Tensor], keys: Keys) -> set[int | str]:
    """The ids and names of its buffers, and the names of those that its attributes are aliases of."""
    held: set[int | str] = {*map(id, buffers.values()), *(f"{name.rstrip('.')}.{key}" for key in buffers)}

    def note(value: Tensor) -> bool:
        if alias := keys.as_alias(value):
            held.add(alias[0])
        return True  # so that its values are not read

    _values([value for key, value in vars(module).items() if key not in NOT_OWN], note)
    return held


def _likeness(module: torch.nn.Module, buffers: Mapping[str, Tensor], keys: Keys) -> int | None:
    """A number for the buffers' shapes and types and the values in the module's attributes, or None if a buffer cannot travel."""
    if not all(map(can_travel, buffers.values())):
        return None
    shapes = sorted((key, tuple(local(buffer).shape), str(buffer.dtype)) for key, buffer in buffers.items())
    values = {key: _values(value, keys.as_alias) for key, value in vars(module).items() if key not in NOT_OWN}
    # Those without values are left out, since FSDP2's have random names.
    return digest((shapes, sorted(item for item in values.items() if item[1])))


def _values(value: Any, as_alias: Callable[[Tensor], object], within: tuple[int, ...] = ()) -> list[int]:
    """Digests of the plain values in it. Other objects give none, since they may differ between any two processes."""
    if isinstance(value, Tensor):
        return [digest(as_alias(value) or (tuple(value.shape), digest(value)))] if can_travel(value) else []
    if isinstance(value, np.ndarray) and not value.dtype.hasobject:
        return [digest((value.shape, np.asarray(value).tobytes(), np.ma.getmask(value).tobytes()))]
    if isinstance(value, (int, float, complex, str, bytes, range, enum.Enum, torch.dtype, np.generic)):
        return [digest(printable(value))]
    if id(value) in within:
        return []
    within = *within, id(value)
    if isinstance(value, types.SimpleNamespace) or dataclasses.is_dataclass(type(value)):
        value = getattr(value, "__dict__", {})
    if isinstance(value, (dict, set, frozenset)):
        items = value.items() if isinstance(value, dict) else value
        return sorted(digest(found) for item in items if (found := _values(item, as_alias, within)))
    return [number for item in value for number in _values(item, as_alias, within)] if isinstance(value, (list, tuple)) else []
