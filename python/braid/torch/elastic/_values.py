"""Reads what modules hold outside their state_dict(), as values whose repr() is the same wherever they are equal."""

from __future__ import annotations

import enum
import functools
import hashlib
import numbers
import os
import re
import types
from collections.abc import Callable, Iterable
from contextlib import suppress
from typing import Any

import numpy as np
import torch

from .._compat.autograd import version_of
from .._compat.modules import is_wrapper, own_attributes, own_parameters
from .._compat.tensors import is_plain
from .._models._guard import digest

Tensor = torch.Tensor

_MOST_ITEMS = 256  # that are read of one value in every iteration. A module may hold a data set
_MOST_DEPTH = 4
_MACHINERY = "torch.", "braid.", "logging", "threading", "builtins"  # the modules of classes whose objects are no settings
# What Transformers notes as it loads, saves or generates.
_BOOKKEEPING = re.compile(
    r"generation_config|config\.(architectures|model_type|\w*dtype)$"
    r"|(name_or_path|commit_hash|transformers_version|_use_kernels|_kernels_mode|_weight_conversions)$"
)
_SHORT = {bool, float, type(None)}
_SCALARS = numbers.Number, enum.Enum, np.generic, os.PathLike, torch.dtype, range, slice
_CONTAINERS = list, tuple, dict, set, frozenset
_NO_SETTINGS = torch.nn.Module, Tensor, np.ndarray, type, functools.partial, *_SCALARS, *_CONTAINERS


def is_dense(tensor: Tensor) -> bool:
    """Whether it is an ordinary tensor, and no larger than its memory."""
    is_ordinary = type(tensor) in (Tensor, torch.nn.Parameter) and tensor.layout == torch.strided and not tensor.is_meta
    return is_ordinary and is_plain(tensor) and tensor.nbytes <= tensor.untyped_storage().nbytes()


def _is_settings(kind: type) -> bool:
    return bool(kind.__dictoffset__) and not (issubclass(kind, _NO_SETTINGS) or kind.__module__.startswith(_MACHINERY))


def matters(name: str) -> bool:
    return not _BOOKKEEPING.search(name)


@functools.lru_cache(maxsize=1024)
def _of_code(code: types.CodeType) -> int:
    """Without its lines, which any edit of a script may move."""
    constants = [_of_code(each) if isinstance(each, types.CodeType) else Reader().plain(each) for each in code.co_consts]
    return digest((code.co_code, code.co_names, constants))


def _captured(function: Any) -> list[object]:
    """Without its containers and objects, which are the script's own variables, such as logs."""
    values = []
    for cell in function.__closure__ or ():
        with suppress(ValueError):  # it is empty
            values.append(cell.cell_contents)
    return [each for each in values if not (issubclass(type(each), _CONTAINERS) or _is_settings(type(each)))]


class _Large:
    """A value that is read only when it has been replaced or resized, when PyTorch has counted a write to it, and at read()."""

    def __init__(self, value: Any, stamp: int, depth: int) -> None:
        self.value, self.stamp, self._depth = value, stamp, depth
        self.read()

    def read(self) -> None:
        value = self.value
        if isinstance(value, Tensor):
            self._digest = digest((value.dtype, value.shape, is_dense(value) and digest(value)))
        elif isinstance(value, np.ndarray):
            unrepeated = value[tuple(slice(None if stride else 1) for stride in value.strides)]
            self._digest = digest((value.dtype, value.shape, hashlib.sha256(unrepeated.tobytes()).digest()))
        else:
            self._digest = digest(value if isinstance(value, (str, bytes)) else Reader().items(value, self._depth))

    def __repr__(self) -> str:
        return f"<{self._digest}>"


class Reader:
    """It remembers the large values of one read() for the next."""

    def __init__(self) -> None:
        self._large: dict[int, _Large] = {}  # by the value's id
        self._earlier: dict[int, _Large] = {}

    def read(self, models: Iterable[torch.nn.Module], wants: Callable[[str], bool] = matters) -> dict[str, object]:
        """The modules' attributes, and those of the objects that they hold, by names like "3 Class.name"."""
        found: dict[str, object] = {}
        seen: set[int] = set()
        self._earlier, self._large = self._large, {}

        def visit(prefix: str, attributes: Iterable[tuple[str, Any]]) -> None:
            for key, value in attributes:
                name, kind = prefix + key, type(value)  # isinstance() would ask a proxy, which may be dead
                if kind in _SHORT or not (_is_settings(kind) and prefix.count(".") < _MOST_DEPTH):
                    if value is not None and wants(name):
                        found[name] = value if kind is bool else self.plain(value)
                elif id(value) not in seen:
                    seen.add(id(value))
                    visit(f"{name}.", [("__class__", kind), *(item for item in vars(value).items() if type(item[0]) is str)])

        for number, module in enumerate(module for model in models for module in model.modules() if not is_wrapper(module)):
            visit(prefix := f"{number} {type(module).__name__}.", own_attributes(module))
            if (parameters := own_parameters(module)) and wants(name := f"{prefix}requires_grad"):
                found[name] = [each.requires_grad for each in parameters if each is not None]
        self._earlier = {}
        return found

    def read_large_again(self) -> None:
        """What the last read() gave then has the writes that nobody counts, as through .data or to an array."""
        for large in self._large.values():
            large.read()

    def plain(self, value: Any, depth: int = 0) -> object:
        """Of what it cannot look into, it gives the name of the class."""
        kind = type(value)
        if kind is int:
            return hex(value)  # Python refuses to write thousands of digits in decimal
        if kind in _SHORT or (kind not in _CONTAINERS and issubclass(kind, _SCALARS)):
            return value
        if issubclass(kind, (str, bytes)):
            return value if len(value) <= _MOST_ITEMS else self._remembered(value, 0, depth)
        if issubclass(kind, Tensor):
            if not is_dense(value) or value.requires_grad:  # that is trained, or a pass has made it of what is
                return "Tensor"
            if value.is_cpu and value.numel() <= _MOST_ITEMS:
                return value.tolist()
            return self._remembered(value, 0 if value.is_inference() else version_of(value), depth)
        if kind is np.ndarray and not value.dtype.hasobject:
            return value.tolist() if value.size <= _MOST_ITEMS else self._remembered(value, value.size, depth)
        if issubclass(kind, (type, types.BuiltinFunctionType)):
            return value.__qualname__
        if depth >= _MOST_DEPTH:
            return kind.__name__
        if issubclass(kind, _CONTAINERS):
            return self.items(value, depth) if len(value) <= _MOST_ITEMS else self._remembered(value, len(value), depth)
        if kind is types.FunctionType:
            return _of_code(value.__code__), self.plain([value.__defaults__, value.__kwdefaults__, *_captured(value)], depth)
        if kind is types.MethodType:
            return self.plain(value.__func__, depth)
        if issubclass(kind, functools.partial):
            return self.plain([value.func, value.args, value.keywords], depth)
        return kind.__name__, _is_settings(kind) and self.plain(vars(value), depth + 1)

    def items(self, container: Any, depth: int) -> list[object]:
        if isinstance(container, dict):
            return sorted(([self.plain(each, depth + 1) for each in item] for item in list(container.items())), key=repr)
        items = [self.plain(item, depth + 1) for item in list(container)]
        return items if isinstance(container, (list, tuple)) else sorted(items, key=repr)

    def _remembered(self, value: Any, stamp: int, depth: int) -> _Large:
        known = self._large.get(id(value)) or self._earlier.get(id(value))
        large = self._large[id(value)] = known if known and known.stamp == stamp else _Large(value, stamp, depth)
        return large
