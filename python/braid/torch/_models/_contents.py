"""All that a model's modules hold but their weights, as it was when a try began.

A forward pass may renew a buffer together with a plain attribute that describes it. To put back only one would tear them apart.
So buffers and attributes all go back, with the contents of their containers, tensors, arrays and objects of plain data.
What cannot go back is compared, so that the retry can be refused: a module's hooks, children and parameters' names, and the
attributes of other objects.
"""

from __future__ import annotations

import enum
import functools
from collections.abc import Callable, Iterable, Iterator, Mapping
from typing import Any

import numpy as np
import torch
from torch.nn.parallel import DistributedDataParallel

from .._compat import modules as _modules
from .._compat.autograd import own_version_of
from .._compat.tensors import is_plain
from .._data._staging import is_freed, local
from ._objects import (
    CONTAINERS,
    SCALARS,
    PlainData,
    attributes,
    in_slots,
    is_object,
    items_of,
    put_back_slots,
    slots_of,
    unless_constant,
)
from ._snapshots import Weights

Tensor = torch.Tensor
Entry = tuple[int, object]  # the id of a container, an object or a tensor, and a key in it

_ABSENT = object()


class Contents:
    """Taking it makes the host wait for no device."""

    @torch.no_grad()
    def __init__(self, modules: Iterable[torch.nn.Module] = ()) -> None:
        self._undos: list[Callable[[], None]] = []
        self._outlines: dict[torch.nn.Module, object] = {}
        self._objects: list[tuple[object, dict[str, Any]]] = []
        self._watched: list[tuple[str, _Watched]] = []
        self._tensors: dict[int, tuple[Tensor, Tensor, Tensor]] = {}  # by id: its shard, the memory of that, and a copy
        self._containers: list[tuple[Any, list[Any]]] = []
        self._plain = PlainData()
        todo = [value for module in modules for value in self._save_module(module)]
        seen: set[int] = set()
        while todo:
            value = todo.pop()
            if not isinstance(value, SCALARS) and id(value) not in seen:
                seen.add(id(value))
                todo += self._save(value)

    def lasting_change(self) -> str:
        """Something that has changed and cannot be put back, or ""."""
        return self.lasting_change_of_modules() or next((name for _, name in self.changes_of_objects()), "")

    def lasting_change_of_modules(self) -> str:
        for module, outline in self._outlines.items():
            if _modules.outline(module) != outline:
                return f"the hooks, children or parameters of its {type(module).__name__}"
        return next((name for name, tensor in self._watched if tensor.is_weight and tensor.has_changed()), "")

    def changes_of_objects(self) -> Iterator[tuple[Entry, str]]:
        """Of those that cannot go back, each with its name."""
        for owner, before in self._objects:
            now = attributes(owner)
            for name in before.keys() | now.keys():
                if not _is_same(before.get(name), now.get(name)):
                    yield (id(owner), name), f"{type(owner).__name__}.{name}"
        yield from ((tensor.entry, name) for name, tensor in self._watched if not tensor.is_weight and tensor.has_changed())

    def changes(self) -> Iterator[Entry]:
        """What put_back() would change in dicts of attributes, other containers and ordinary tensors."""
        for container, items in self._containers:
            if isinstance(container, dict):
                before = dict(zip(items, items[len(items) // 2 :], strict=False))
                yield from ((id(container), key) for key in differing(before, container))
            elif not _holds(container, items):
                yield id(container), None
        for key, (shard, _, values) in self._tensors.items():
            is_ordinary = is_plain(shard) and shard.layout == torch.strided and _has_memory(shard)
            if is_ordinary and ((shard.dtype, shard.device) != (values.dtype, values.device) or not torch.equal(shard, values)):
                yield key, None

    @torch.no_grad()
    def put_back_tensor(self, tensor: Tensor) -> None:
        if id(tensor) in self._tensors:
            _put_back_tensor(*self._tensors[id(tensor)])

    @torch.no_grad()
    def put_back(self) -> None:
        marked = [module for module in self._outlines if vars(module).get(_modules.RECORDERS_MARK)]
        for undo in self._undos:
            undo()
        for module in marked:
            setattr(module, _modules.RECORDERS_MARK, True)

    def _save_module(self, module: torch.nn.Module) -> list[Any]:
        """Returns what it holds."""
        self._outlines[module] = _modules.outline(module)
        self._save_attributes(module)
        scripted = _modules.scripted_state(module)
        self._undos += [functools.partial(setattr, module, *pair) for pair in scripted.items()]
        return [*_modules.own_state(module), *scripted.values(), *in_slots(module).values()]

    def _watch(self, owner: object, named: Iterable[tuple[str, Any]]) -> None:
        for name, value in named:
            if isinstance(value, Tensor) and not (torch.nn.parameter.is_lazy(value) or value.is_inference()):
                self._watched.append((f"{type(owner).__name__}.{name}", _Watched(value)))

    def _save(self, value: Any) -> Iterable[Any]:
        """Returns what it holds."""
        if isinstance(value, Tensor):
            if not isinstance(value, torch.nn.Parameter) and _has_memory(shard := local(value)):
                saved = self._tensors[id(value)] = shard, shard.data, shard.clone()
                self._undos.append(functools.partial(_put_back_tensor, *saved))
        elif isinstance(value, np.ndarray):
            if value.flags.writeable and not isinstance(value, np.memmap):
                self._undos.append(functools.partial(np.copyto, value, value.copy()))
        elif isinstance(value, tuple):
            return value
        elif isinstance(value, CONTAINERS):
            items = unless_constant(list(value.values() if isinstance(value, dict) else value))
            if not any(isinstance(item, torch.nn.Parameter) for item in items):  # FSDP2 swaps those, as in an RNN's list
                self._save_container(value)
            self._save_attributes(value)  # of a subclass
            return [*items, *attributes(value).values()]
        elif isinstance(value, torch.nn.Module):  # it may be no child, as in a plain list
            new = [each for each in value.modules() if not (each in self._outlines or isinstance(each, DistributedDataParallel))]
            for module in new:
                self._watch(module, module.named_parameters(recurse=False))
            return [held for module in new for held in self._save_module(module)]
        elif is_object(value):
            self._save_object(value)
        return ()

    def _save_object(self, owner: object) -> None:
        parts = None if isinstance(owner, enum.Enum) else self._plain.new_parts(owner)
        if parts is None:
            self._objects.append((owner, before := attributes(owner)))
            self._watch(owner, before.items())
        for part in parts or ():
            if isinstance(part, CONTAINERS):
                self._save_container(part)
            self._save_attributes(part)

    def _save_attributes(self, owner: object) -> None:
        if hasattr(owner, "__dict__"):
            self._containers.append((vars(owner), items := items_of(vars(owner))))
            self._undos.append(functools.partial(_refill_attributes, owner, items))
        if slots_of(type(owner)):
            self._undos.append(functools.partial(put_back_slots, owner, in_slots(owner)))

    def _save_container(self, container: Any) -> None:
        self._containers.append((container, items := items_of(container)))
        self._undos.append(functools.partial(_refill, container, items))


class _Watched:
    """A tensor that is not copied. A weight is known by its bits, as a checkpoint's may have been loaded into it."""

    def __init__(self, tensor: Tensor) -> None:
        self._tensor, self._version = tensor, own_version_of(tensor)
        self.entry, self.is_weight = (id(tensor), None), isinstance(tensor, torch.nn.Parameter)
        self._bits = Weights([tensor]) if isinstance(tensor, torch.nn.Parameter) and _has_memory(local(tensor)) else None

    def has_changed(self) -> bool:
        if self._bits is not None and _has_memory(local(self._tensor)):  # FSDP2 may have freed it
            return self._bits.differ()
        return own_version_of(self._tensor) != self._version


def _is_same(a: Any, b: Any) -> bool:
    return a is b or (isinstance(a, SCALARS) and type(a) is type(b) and a == b)


def differing(before: Mapping[Any, Any], now: Mapping[Any, Any]) -> list[object]:
    return [key for key in {**before, **now} if not _is_same(before.get(key, _ABSENT), now.get(key, _ABSENT))]


def _holds(container: Any, items: list[Any]) -> bool:
    now = items_of(container)
    return len(now) == len(items) and all(map(_is_same, now, items))


def _refill(container: Any, items: list[Any]) -> None:
    """Only if it has changed, since it may be of a class that cannot."""
    if _holds(container, items):
        return
    container.clear()
    if isinstance(container, dict):
        for key, value in zip(items, items[len(items) // 2 :], strict=False):
            container[key] = value
    elif isinstance(container, set):
        container.update(items)
    else:
        container.extend(items)


def _refill_attributes(owner: object, items: list[Any]) -> None:
    _refill(vars(owner), items)  # which may be another dict by now


def _has_memory(tensor: Tensor) -> bool:
    if tensor.is_meta or tensor.is_nested or torch.nn.parameter.is_lazy(tensor):
        return False
    return not (is_plain(tensor) and tensor.layout == torch.strided and is_freed(tensor))


def _put_back_tensor(tensor: Tensor, memory: Tensor, values: Tensor) -> None:
    """A pass may have resized it, or given it other memory through .data."""
    with torch.inference_mode(tensor.is_inference()):
        if tensor.layout != torch.strided:
            tensor.copy_(values)
            return
        if type(tensor) is Tensor:
            tensor.data = memory
        if not torch.equal(memory, values):  # it may be read-only, or expanded
            memory.copy_(values)
