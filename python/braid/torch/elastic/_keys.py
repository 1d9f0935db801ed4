"""The attributes of whole models, any of which may be the key of a cache in some other module."""

from __future__ import annotations

import enum
import weakref
from collections import deque
from collections.abc import Iterable
from pathlib import PurePath
from typing import Any

import numpy as np
import torch
from torch.utils.weak import WeakIdKeyDictionary

from .._compat.buffers import slots
from .._compat.modules import RECORDERS_MARK, set_by_pytorch
from .._compat.tensors import is_plain
from .._data._staging import local
from .._models._guard import digest
from .._models._objects import SCALARS, attributes, is_object

Tensor = torch.Tensor
# The name of the module that holds a value, or "" if it is in an object, which many may share; and the way to it.
Place = tuple[str, str]
# A buffer's name, and the offset and shape of a part of it.
Alias = tuple[str, int, tuple[int, ...]]

NOT_OWN = {*vars(torch.nn.Module()), RECORDERS_MARK}
_CONSTANTS = *SCALARS, range, enum.Enum, PurePath, torch.dtype, np.generic
# A key is small, and a module may hold a data set. The shallowest values come first.
_MOST_ITEMS, _MOST_VALUES, _MOST_LETTERS = 1 << 12, 1 << 17, 1 << 16
_ABSENT = -1


class Keys:
    """Only those that have changed count, so a site's own constants, such as its rank or a path, stop no hand-over."""

    def __init__(self, models: Iterable[torch.nn.Module]) -> None:
        self._models = list(models)
        # The names of the unsaved ones that there are now, by tensor and by memory.
        # Not the persistent: load_state_dict() may swap those, which a weak reference forbids.
        self._buffers = WeakIdKeyDictionary()
        for number, model in enumerate(self._models):
            for name, (module, key) in slots(model, persistent=False).items():
                if (buffer := getattr(module, key)) is not None and can_travel(buffer):
                    self._buffers[buffer] = f"{number}.{name}"
                    if (memory := local(buffer).untyped_storage()).nbytes() == local(buffer).nbytes:
                        self._buffers[memory] = f"{number}.{name}"
        self._first = self._now()

    def as_alias(self, value: Any) -> Alias | None:
        """Which part of which unsaved buffer it is, if any. Its values follow that buffer's, so they are no key."""
        if not issubclass(type(value), Tensor) or not can_travel(value):
            return None
        own = local(value)
        name = self._buffers.get(value) or self._buffers.get(own.untyped_storage())
        return (name, int(own.storage_offset()), tuple(own.shape)) if name else None

    def changes(self) -> dict[Place, int]:
        return self._changed(self._now())

    def unlike(self, peers: dict[Place, int]) -> set[Place]:
        """Where the values may differ, given the peer's changes. Those count as changes from now on, for the next site's sake."""
        now = self._now()
        places = {place for place in peers.keys() | self._changed(now) if now.get(place, _ABSENT) != peers.get(place)}
        self._first |= dict.fromkeys(peers, 0)
        return places

    def _changed(self, now: dict[Place, int]) -> dict[Place, int]:
        places = sorted(now.keys() | self._first.keys())
        return {place: now.get(place, _ABSENT) for place in places if now.get(place) != self._first.get(place)}

    @torch.no_grad()
    def _now(self) -> dict[Place, int]:
        modules = {f"{i}.{name}": module for i, model in enumerate(self._models) for name, module in model.named_modules()}
        todo = deque(
            (name, f"{name.rstrip('.')}.{key}", value) for name, module in modules.items() for key, value in _items(module)
        )
        found: dict[Place, int] = {}
        seen: dict[int, Any] = {id(module): module for module in modules.values()}
        while todo:
            holder, path, value = todo.popleft()
            found[holder, path] = digest(self.as_alias(value) or _outline(value))
            if id(value) not in seen and len(found) + len(todo) < _MOST_VALUES and (items := _items(value)):
                if not isinstance(value, tuple):  # whether equal ones are one object is chance
                    seen[id(value)] = value
                holder = holder if isinstance(value, (dict, list, tuple, deque)) else ""
                todo += [(holder, f"{path}.{key}", item) for key, item in items]
        return found


def can_travel(tensor: Tensor) -> bool:
    """Whether it is an ordinary dense tensor, or a DTensor of one, and no larger than its memory."""
    own = local(tensor)
    if type(own) not in (Tensor, torch.nn.Parameter) or own.layout != torch.strided or own.is_meta or not is_plain(own):
        return False
    return own.nbytes <= own.untyped_storage().nbytes()


def _outline(value: Any) -> object:
    """What it is, but for its items and attributes."""
    if type(value) in weakref.ProxyTypes:  # which may be dead
        return None
    if isinstance(value, Tensor):
        is_data = can_travel(value) and not value.requires_grad and not isinstance(value, torch.nn.Parameter)
        return (value.shape, value.numel() <= _MOST_ITEMS and digest(value)) if is_data else None
    if isinstance(value, np.ndarray):
        return value.shape, value.size <= _MOST_ITEMS and not value.dtype.hasobject and np.asarray(value).tobytes()
    if isinstance(value, (set, frozenset)):
        return len(value), len(value) <= _MOST_ITEMS and sorted(repr(_brief(item)) for item in list(value) if _is_constant(item))
    if isinstance(value, (dict, list, tuple, deque)):
        return len(value)
    return _brief(value) if _is_constant(value) else type(value).__name__


def printable(constant: Any) -> object:
    """Python refuses to write an integer of thousands of digits in decimal."""
    if isinstance(constant, range):
        return "range", *map(printable, (constant.start, constant.stop, constant.step))
    return ("int", hex(constant)) if isinstance(constant, int) and constant.bit_length() > 64 else constant


def _brief(constant: Any) -> object:
    """A long text goes by its length and its ends."""
    if type(constant) is tuple:
        return tuple(map(_brief, constant))
    if isinstance(constant, (str, bytes)) and len(constant) > _MOST_LETTERS:
        return len(constant), constant[: _MOST_LETTERS // 2], constant[-_MOST_LETTERS // 2 :]
    return printable(constant)


def _is_constant(value: Any) -> bool:
    return all(map(_is_constant, value)) if type(value) is tuple else issubclass(type(value), _CONSTANTS)


def _items(value: Any) -> list[tuple[Any, Any]]:
    if type(value) in weakref.ProxyTypes or isinstance(value, (*_CONSTANTS, Tensor)):
        return []
    if isinstance(value, torch.nn.Module):
        not_own = NOT_OWN | set_by_pytorch(value)
        return [item for item in attributes(value).items() if item[0] not in not_own]
    if isinstance(value, dict):
        items = list(dict.items(value)) if len(value) <= _MOST_ITEMS else []
        return [(_brief(key) if _is_constant(key) else f"#{number}", item) for number, (key, item) in enumerate(items)]
    if isinstance(value, (list, tuple, deque)):
        return list(enumerate(list(value))) if len(value) <= _MOST_ITEMS else []
    return list(attributes(value).items()) if is_object(value) else []
