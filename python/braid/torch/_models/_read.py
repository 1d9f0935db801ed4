"""Samples of the tensors that this process has read from files, by which a copy or a cast of one is known."""

from __future__ import annotations

import enum
import functools
import itertools
import weakref
from collections import deque
from collections.abc import Iterable, Iterator
from contextlib import suppress
from types import ModuleType
from typing import Any

import torch
from torch.utils.weak import WeakIdKeyDictionary

from .._compat.modules import own_parameters
from ._guard import digest

Tensor = torch.Tensor

_ELEMENTS = 16  # in a sample
_MOST_SAMPLES = 1 << 19  # a data set may be read in the same way, before or after the weights, so those in the middle go
_CASTS = torch.float32, torch.float16, torch.bfloat16
_samples: dict[int, None] = {}  # in the order of reading
_storages: weakref.WeakSet[Any] = weakref.WeakSet()
_own_storages: weakref.WeakSet[Any] = weakref.WeakSet()
modules = WeakIdKeyDictionary()  # all that have made a parameter, or given a state_dict()
_vectors: weakref.WeakKeyDictionary[Any, int] = weakref.WeakKeyDictionary()  # those of one flat tensor, with their digests


def has_values(value: Any) -> bool:
    """Not what cannot be trained or cast, or has had its memory freed by whatever shards it."""
    is_plain = type(value) in (Tensor, torch.nn.Parameter) and value.layout == torch.strided and not value.is_nested
    is_here = is_plain and value.device.type in ("cpu", "cuda") and value.numel() and value.untyped_storage().nbytes()
    return bool(is_here) and (value.is_floating_point() or value.is_complex()) and "float4" not in str(value.dtype)


def _pick(tensor: Tensor, casts: Iterable[torch.dtype]) -> list[int]:
    """For each cast, a number of 48 bits that is not zero."""
    picked = tensor.detach().flatten().real[:: -(-tensor.numel() // _ELEMENTS)].cpu()
    return [hash((tensor.numel(), *picked.to(cast).tolist())) % (1 << 48) | 1 for cast in casts]


def _held_in(content: Any) -> Iterator[Any]:
    """The tensors and modules in containers of any class, and in objects' attributes."""
    todo, seen = [content], {}
    while todo:
        item = todo.pop()
        if isinstance(item, (Tensor, torch.nn.Module)):
            yield item
        elif not isinstance(item, (int, float, str, type, ModuleType)) and id(item) not in seen:
            seen[id(item)] = item
            todo += item.values() if isinstance(item, dict) else item if isinstance(item, (list, tuple, deque)) else ()
            todo += getattr(item, "__dict__", {}).values()


def note(content: Any) -> None:
    """A reader has returned it."""
    for item in _held_in(content):
        for tensor in filter(has_values, item.parameters() if isinstance(item, torch.nn.Module) else [item]):
            _samples.update(dict.fromkeys(_pick(tensor, _CASTS)))
        if has_values(item):  # a module's parameters may be drawn anew in place
            _storages.add(storage := item.untyped_storage())
            if item.dim() == 1 and item.nbytes == storage.nbytes() and not _is_large_map(storage):
                _vectors[storage] = _digest_of(storage)
    if len(_samples) > _MOST_SAMPLES:
        for sample in list(itertools.islice(_samples, _MOST_SAMPLES // 2, _MOST_SAMPLES * 3 // 4)):
            del _samples[sample]


def _is_large_map(storage: Any) -> bool:
    """A data set may be mapped so that it need not all be read."""
    return storage.nbytes() > 1 << 20 and _is_mapped(storage.data_ptr())


def _digest_of(storage: Any) -> int:
    return digest(torch.empty(0, dtype=torch.uint8, device=storage.device).set_(storage))


def note_parts(parameters: Iterable[Tensor]) -> None:
    """Those that lie in a vector have been read too, unless the script has written to it since."""
    is_intact = functools.cache(lambda storage: storage in _vectors and _vectors[storage] == _digest_of(storage))
    for each in filter(has_values, parameters):
        if is_intact(each.untyped_storage()):
            note_values(each)


def note_values(tensor: Tensor) -> None:
    if has_values(tensor):
        _samples.update(dict.fromkeys(_pick(tensor, _CASTS)))


def note_own(module: torch.nn.Module) -> None:
    """It has given a state_dict(), which may outlive it."""
    modules[module] = None
    _own_storages.update(each.untyped_storage() for each in own_parameters(module) if has_values(each))


class Origin(enum.Enum):
    FILE = enum.auto()
    OWN = enum.auto()  # a model of this process
    UNKNOWN = enum.auto()  # some other reader, or the script's own computation


def origin_of(source: Any) -> Origin:
    """Of what is about to be loaded."""
    if not has_values(source):
        return Origin.OWN
    storage = source.untyped_storage()
    if storage in _storages or sample_of(source) or (not storage.resizable() and _is_mapped(storage.data_ptr())):
        return Origin.FILE
    if isinstance(source, torch.nn.Parameter) or storage in _own_storages:
        return Origin.OWN
    (sample,) = _pick(source, [torch.float32])
    own = (each for module in list(modules) for each in own_parameters(module) if has_values(each))
    return Origin.OWN if any(each.shape == source.shape and sample in _pick(each, _CASTS) for each in own) else Origin.UNKNOWN


def _is_mapped(address: int) -> bool:
    with suppress(OSError), open("/proc/self/maps", "rb") as mappings:
        for extent, *_, path in (line.split(None, 5) for line in mappings):
            start, stop = (int(end, 16) for end in extent.split(b"-"))
            if start <= address < stop:
                return path.startswith(b"/") and not path.startswith((b"/memfd:", b"/dev/zero", b"/dev/shm/torch_"))
    return False


def was_read(sample: int) -> bool:
    return sample in _samples


def sample_of(tensor: Tensor) -> int:
    """Zero unless it seems to have been read."""
    return next(filter(was_read, _pick(tensor, [torch.float32])), 0) if _samples else 0
