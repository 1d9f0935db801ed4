"""What modules hold outside their state_dict(). A site that jumps to the members' iteration is not given their changes to that.

It may make them itself, as a script does that works a value out from the iteration. So they are compared in its first sum,
after its forward pass. A value in which members have ever differed from each other is each site's own.
"""

from __future__ import annotations

import enum
import functools
import hashlib
import re
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence
from typing import Any

import numpy as np
import torch

from .._compat.modules import is_wrapper, own_attributes, own_parameters
from .._models._guard import digest
from ._unsaved import Unsaved

# A name is hashed to a slot in each table, and its value goes unseen only if all those hold one that is each site's own.
# With five such names that befalls one in 30,000.
_TABLES, _WIDTH = 4, 64
_SLOTS = _TABLES * _WIDTH
_NONE = -(1 << 62)  # in a claim, for what is left to other sites
# Every iteration reads them, and a module may hold a data set.
_MOST_ITEMS, _MOST_LETTERS, _MOST_DEPTH = 256, 1024, 3
_MACHINERY = "torch.", "braid.", "logging", "threading", "builtins"  # the modules of classes whose objects are no settings
# What Transformers notes as it loads, saves or generates.
_BOOKKEEPING = re.compile(
    r"generation_config|config\.(architectures|model_type|\w*dtype)$"
    r"|(name_or_path|commit_hash|transformers_version|_use_kernels|_kernels_mode|_weight_conversions)$"
)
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
    """The plain values in the modules' attributes, and in those of the objects that they hold, by names like "Class.name"."""
    found: dict[str, list[object]] = defaultdict(list)
    seen: set[int] = set()

    def visit(prefix: str, attributes: Iterable[tuple[str, Any]]) -> None:
        for name, value in attributes:
            if not (type(value).__dictoffset__ and _is_settings(type(value))):
                found[prefix + name].append(_plain(value))
            elif id(value) not in seen and prefix.count(".") <= _MOST_DEPTH and len(vars(value)) <= _MOST_ITEMS:
                seen.add(id(value))
                visit(f"{prefix}{name}.", [item for item in vars(value).items() if type(item[0]) is str])

    for module in (module for model in models for module in model.modules() if not is_wrapper(module)):
        visit(kind := f"{type(module).__name__}.", own_attributes(module))
        found[f"{kind}requires_grad"] += [each.requires_grad for each in own_parameters(module) if each is not None]
    return {name: values for name, values in found.items() if not _BOOKKEEPING.search(name)}


def _of_buffer(name: str) -> str:
    return f".{name.rpartition('.')[2]}"


@functools.cache
def _slots_of(name: str) -> set[int]:
    places = hashlib.blake2b(name.encode(), digest_size=_TABLES).digest()
    return {table * _WIDTH + place % _WIDTH for table, place in enumerate(places)}


class Undeclared:
    """The plain attributes and the unsaved buffers of some models. Call begin() as training does, and look() for each sum.

    One more slot is for the buffers that DDP would keep equal, which are never each site's own.

    Attributes:
        is_on_trial: The site has jumped, and has yet to be compared.
    """

    CLAIM_LENGTH = 4 * (_SLOTS + 1)

    def __init__(self, models: list[torch.nn.Module], unsaved: Unsaved) -> None:
        self._models, self._unsaved = models, unsaved
        self._values: dict[str, str] = {}
        self._names: set[str] = set()  # those that the members have too, for an error's sake
        self._own: set[int] = set()  # the slots in which members have differed
        self._slots = [0] * (_SLOTS + 1)
        self.is_on_trial = False

    def begin(self) -> None:
        self._unsaved.begin({name: digest(values) for name, values in read(self._models).items()})

    def save(self) -> tuple[list[int], list[str]]:
        return sorted(self._own), sorted(self._values)

    def load(self, own: list[int], names: list[str]) -> None:
        self._own, self._names = set(own), set(names)

    def look(self, afresh: bool) -> None:
        """``afresh`` reads large buffers even if PyTorch has counted no write to them."""
        values = read(self._models)
        for name, number in self._unsaved.digests(afresh=afresh or self.is_on_trial):
            values.setdefault(_of_buffer(name), []).append(number)
        known = ((name, each) for name, each in values.items() if any(value is not None for value in each))
        now = {name: repr(each) for name, each in known if not self._unsaved.ignores(name)}
        for name, value in now.items() ^ self._values.items():
            number = digest((name, value))
            for slot in _slots_of(name):
                self._slots[slot] ^= number
        self._values, self._slots[_SLOTS] = now, digest(self._unsaved.to_compare(afresh=False))

    def claim(self) -> list[int]:
        """Numbers whose maxima bound the slots of the sites that are not on trial, and then of those that are."""
        own, none = [*self._slots, *(-number for number in self._slots)], [_NONE] * 2 * len(self._slots)
        return none + own if self.is_on_trial else own + none

    def _differing(self, maxima: Sequence[int]) -> set[int]:
        return {i for i, (most, least) in enumerate(zip(maxima, maxima[_SLOTS + 1 : 2 * (_SLOTS + 1)])) if most > -least}

    def _lacking(self, maxima: Sequence[int], bounds: Sequence[int]) -> set[int]:
        """The slots in which the members agree, and these bounds are not theirs."""
        if maxima[0] == _NONE or bounds[0] == _NONE:
            return set()
        beyond = {i % (_SLOTS + 1) for i, (bound, theirs) in enumerate(zip(bounds, maxima)) if bound > theirs}
        return beyond - self._own - self._differing(maxima)

    def counts(self, maxima: Sequence[int]) -> bool:
        return not self._lacking(maxima, maxima[self.CLAIM_LENGTH // 2 :])

    def accept(self, maxima: Sequence[int]) -> list[str]:
        """The sum counts. Returns the names of the buffers that have drifted apart, though DDP would keep them equal."""
        differing = self._differing(maxima)
        self._own, self.is_on_trial = self._own | differing - {_SLOTS}, False
        names = [name for name, _ in self._unsaved.to_compare(afresh=False)] if _SLOTS in differing else []
        return [name for name in names if _slots_of(_of_buffer(name)) <= differing] or names

    def judge(self, maxima: Sequence[int]) -> str:
        """Why this site must stop, if so."""
        lacking = self._lacking(maxima, self.claim()[self.CLAIM_LENGTH // 2 :])
        if not lacking:
            return ""
        suspect = lacking | self._own | self._differing(maxima)
        known = [name for name in self._names | self._values.keys() if _slots_of(name) & lacking]
        names = sorted({name.partition(".")[2] for name in known if _slots_of(name) <= suspect}) or ["an attribute that it lacks"]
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
