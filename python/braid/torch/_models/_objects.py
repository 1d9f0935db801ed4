"""The objects that a model's modules hold, such as a configuration, and which of them are plain data.

Only those can be put back. To rewind another's counter, but not the iterator or file that it counts, would tear them apart.
"""

from __future__ import annotations

import contextlib
import enum
import itertools
from collections import deque
from pathlib import PurePath
from types import MemberDescriptorType, ModuleType, SimpleNamespace
from typing import Any

import numpy as np
import torch

SCALARS = type(None), int, float, complex, str, bytes
CONTAINERS = dict, list, set, deque
_CONSTANTS = *SCALARS, type, enum.Enum, range, PurePath, np.number, np.bool_, torch.dtype, torch.device
_MACHINERY = "torch.", "braid.", "logging", "threading"  # the modules of classes whose objects are no state of a model's
# Every try looks through them, and a module may hold a data set. A classifier's labels fit.
_MOST_SCALARS, _SCALARS_IN_A_PART = 1 << 18, 64


def is_object(value: Any) -> bool:
    """Whether it has attributes that may be a model's state."""
    if isinstance(value, (type, ModuleType, PurePath)):  # a path keeps caches in its slots
        return False
    return not type(value).__module__.startswith(_MACHINERY) and (hasattr(value, "__dict__") or bool(slots_of(type(value))))


def slots_of(kind: type) -> dict[str, MemberDescriptorType]:
    bases = [base for base in reversed(kind.__mro__) if "__slots__" in vars(base)]
    members = [slot for base in bases for slot in vars(base).values() if isinstance(slot, MemberDescriptorType)]
    return {slot.__name__: slot for slot in members if slot.__objclass__ in bases}


def in_slots(owner: object) -> dict[str, Any]:
    found = {}
    for name, slot in slots_of(type(owner)).items():
        with contextlib.suppress(AttributeError):
            found[name] = slot.__get__(owner)
    return found


def attributes(owner: object) -> dict[str, Any]:
    return {**getattr(owner, "__dict__", {}), **in_slots(owner)}


def put_back_slots(owner: object, before: dict[str, Any]) -> None:
    """It passes by the class's __setattr__(), which may refuse."""
    for name, slot in slots_of(type(owner)).items():
        if name in before:
            slot.__set__(owner, before[name])
        else:
            with contextlib.suppress(AttributeError):
                slot.__delete__(owner)


def unless_constant(items: list[Any]) -> list[Any]:
    """Nothing, if they are scalars or tuples of those. That is found without a loop in Python, since a vocabulary has many."""
    while (kinds := set(map(type, items))) == {tuple}:
        items = list(itertools.chain.from_iterable(items))
    return [] if kinds.issubset((*SCALARS, bool)) else items


def items_of(container: Any) -> list[Any]:
    return [*container.keys(), *container.values()] if isinstance(container, dict) else list(container)


class PlainData:
    """Finds the objects that hold nothing but constants, containers and other such objects, however deep."""

    def __init__(self) -> None:
        self._found: dict[int, Any] = {}
        self._room = _MOST_SCALARS

    def new_parts(self, root: object) -> list[Any] | None:
        """Its objects and containers that no earlier call has given. None if it is no plain data, or too large."""
        parts: dict[int, Any] = {}
        todo = deque([root])
        while todo:
            part = todo.popleft()
            if issubclass(type(part), _CONSTANTS) or id(part) in parts or id(part) in self._found:
                continue
            if (held := self._held_by(part)) is None:
                return None
            parts[id(part)] = part
            todo += held
        self._found |= parts
        return list(parts.values())

    def _held_by(self, part: Any) -> list[Any] | None:
        if issubclass(type(part), (*CONTAINERS, tuple, frozenset)):  # isinstance() would ask a proxy, which may be dead
            if len(part) > self._room:
                return None
            items = items_of(part)
        elif _has_only_attributes(part):
            items = []
        else:
            return None
        items += attributes(part).values()
        held = [item for item in unless_constant(items) if not issubclass(type(item), SCALARS)]
        if (size := len(items) + _SCALARS_IN_A_PART * len(held)) > self._room:
            return None
        self._room -= size
        return held


def _has_only_attributes(value: object) -> bool:
    """A class that is written in C, and so has other state, has its own __new__() or has no attributes."""
    kind = type(value)
    if issubclass(kind, torch.nn.Module) or kind.__new__ not in (object.__new__, SimpleNamespace.__new__):
        return False
    return bool(kind.__dictoffset__ or slots_of(kind)) and is_object(value)
