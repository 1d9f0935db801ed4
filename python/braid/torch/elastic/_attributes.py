"""What modules hold outside their state_dict(). A site that jumps to the members' iteration is not given their changes to that.

It may make them itself, as a script does that works a value out from the iteration. So they are compared in its first sum,
after its forward pass. A value in which the members differ from each other is each site's own.
"""

from __future__ import annotations

import enum
import functools
import zlib
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence
from typing import Any

import numpy as np
import torch

from .._compat.modules import is_wrapper, own_attributes, own_parameters
from .._models._guard import digest
from ._unsaved import Unsaved

_BUCKETS = 64  # the names of attributes that have changed are hashed to so many places in a claim
_NONE = -(1 << 62)  # in a claim, for what is left to other sites
# Every iteration reads them, and a module may hold a data set.
_MOST_ITEMS, _MOST_LETTERS, _MOST_DEPTH = 256, 1024, 3
_MACHINERY = "torch.", "braid.", "logging", "threading", "builtins"  # the modules of classes whose objects are no settings
_SHORT = {bool, float, type(None)}


class Attributes:
    """A part of Elastic's state: the attributes of these names, such as "scale" or "config.dropout", in all a model's modules."""

    def __init__(self, model: torch.nn.Module, *names: str) -> None:
        self._model, self._names = model, names

    def _places(self) -> Iterator[tuple[str, Any, str]]:
        for prefix, module in self._model.named_modules():
            for name in self._names:
                *path, last = name.split(".")
                owner = functools.reduce(lambda owner, key: getattr(owner, "__dict__", {}).get(key), path, module)
                if hasattr(owner, "__dict__"):
                    yield f"{prefix}:{name}", owner, last

    def state_dict(self) -> dict[str, Any]:
        return {key: vars(owner)[name] for key, owner, name in self._places() if name in vars(owner)}

    def load_state_dict(self, state: Mapping[str, Any]) -> None:
        for key, owner, name in self._places():
            if key in state:
                setattr(owner, name, state[key])


def _plain(value: Any, depth: int = 0) -> object:
    """Something whose repr() is the same wherever the value is. None for what is too large, or no plain value."""
    kind = type(value)  # isinstance() would ask a proxy, which may be dead
    if kind in _SHORT or issubclass(kind, (float, complex, enum.Enum, np.generic)):
        return value
    if issubclass(kind, int):
        return hex(value)  # Python refuses to write thousands of digits in decimal
    if issubclass(kind, (str, bytes)):
        return len(value), value[:_MOST_LETTERS]
    if kind is torch.Tensor:
        is_small = value.is_cpu and value.layout == torch.strided and not value.is_nested and not value.is_quantized
        return value.tolist() if is_small and value.numel() <= _MOST_ITEMS else None
    if kind is np.ndarray:
        return value.tolist() if value.size <= _MOST_ITEMS and not value.dtype.hasobject else None
    if not issubclass(kind, (list, tuple, dict, set, frozenset)) or len(value) > _MOST_ITEMS or depth == _MOST_DEPTH:
        return None
    items = [_plain(item, depth + 1) for item in list(value.items() if issubclass(kind, dict) else value)]
    return items if issubclass(kind, (list, tuple)) else sorted(map(repr, items))


def _is_settings(kind: type) -> bool:
    return not (issubclass(kind, (torch.nn.Module, torch.Tensor, enum.Enum)) or kind.__module__.startswith(_MACHINERY))


def read(models: Iterable[torch.nn.Module]) -> dict[str, list[object]]:
    """By name, the plain values in the modules' attributes, and in those of the objects that they hold."""
    found: dict[str, list[object]] = defaultdict(list)
    seen: set[int] = set()

    def visit(prefix: str, attributes: Iterable[tuple[str, Any]]) -> None:
        for name, value in attributes:
            if not (type(value).__dictoffset__ and _is_settings(type(value))):
                found[prefix + name].append(_plain(value))
            elif id(value) not in seen and prefix.count(".") < _MOST_DEPTH and len(vars(value)) <= _MOST_ITEMS:
                seen.add(id(value))
                visit(f"{prefix}{name}.", [item for item in vars(value).items() if type(item[0]) is str])

    for module in (module for model in models for module in model.modules() if not is_wrapper(module)):
        visit("", own_attributes(module))
        found["requires_grad"] += [parameter.requires_grad for parameter in own_parameters(module) if parameter is not None]
    return found


def _bucket_of(name: str) -> int:
    return zlib.crc32(name.encode()) % _BUCKETS


class Undeclared:
    """The plain attributes and the unsaved buffers of some models. Call begin() as training does, and look() for each sum.

    Attributes:
        changed: The names of those that have changed since, here or at a site that this one had its state from.
        is_on_trial: The site has jumped, and has yet to be compared.
    """

    CLAIM_LENGTH = 4 * _BUCKETS

    def __init__(self, models: list[torch.nn.Module], unsaved: Unsaved) -> None:
        self._models, self._unsaved = models, unsaved
        self._first: dict[str, str] = {}
        self._buckets = [0] * _BUCKETS
        self.changed: set[str] = set()
        self.is_on_trial = False

    def begin(self) -> None:
        self._unsaved.begin({name: digest(values) for name, values in read(self._models).items()})
        self._first = self._read()

    def _read(self) -> dict[str, str]:
        values = read(self._models)
        for name, number in self._unsaved.digests():
            values[name.rpartition(".")[2]].append(number)
        return {name: repr(each) for name, each in values.items() if not self._unsaved.ignores(name)}

    def look(self) -> None:
        now = self._read()
        if now != self._first:
            self.changed.update(name for name, _ in now.items() ^ self._first.items())
        self._buckets = [0] * _BUCKETS
        for name in self.changed:
            self._buckets[_bucket_of(name)] ^= digest((name, now.get(name)))

    def claim(self) -> list[int]:
        """Numbers whose maxima bound the buckets of the sites that are not on trial, and then of those that are."""
        own, none = [*self._buckets, *(-number for number in self._buckets)], [_NONE] * 2 * _BUCKETS
        return none + own if self.is_on_trial else own + none

    @staticmethod
    def _lacking(maxima: Sequence[int], bounds: Sequence[int]) -> set[int]:
        """The buckets in which the members agree, and these bounds are not theirs."""
        agreed = (i for i in range(_BUCKETS) if maxima[i] == -maxima[_BUCKETS + i])
        return {i for i in agreed if bounds[i] > maxima[i] or bounds[_BUCKETS + i] > maxima[_BUCKETS + i]}

    def counts(self, maxima: Sequence[int]) -> bool:
        return not self._lacking(maxima, maxima[2 * _BUCKETS :])

    def judge(self, maxima: Sequence[int]) -> str:
        """Why this site must stop, if so."""
        lacking = self._lacking(maxima, self.claim()[2 * _BUCKETS :]) if self.is_on_trial else set()
        if not lacking:
            return ""
        names = sorted(name for name in self.changed if _bucket_of(name) in lacking) or ["an attribute that it lacks"]
        listed, buffers = ", ".join(map(repr, names)), {name.rpartition(".")[2] for name, _ in self._unsaved.digests()}
        cure = f"give Elastic attributes=braid.torch.Attributes(model, {listed})"
        if buffers.issuperset(names):
            cure = "register that buffer with persistent=True"
        elif names == ["requires_grad"]:
            cure = "set it in every iteration, from the iteration's number"
        return (
            f"it has jumped to another iteration, and {listed} in its modules is not what the members have there, since it is in "
            f"no state_dict(): {cure}, or call elastic.ignore({listed}) if each site may have its own"
        )
