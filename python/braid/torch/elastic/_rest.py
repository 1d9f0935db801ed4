"""The parts of a state that are no modules, as they were when an attempt began.

One may note what has been done to the weights, as Schedule-Free's optimizer.train() does. So it must go back whenever they do.
"""

from __future__ import annotations

from collections.abc import Iterable, Iterator, Mapping
from typing import Any

import torch
from torch.optim.optimizer import Optimizer

from .._compat.autograd import own_version_of
from .._compat.tensors import is_plain
from .._data._staging import local
from .._models._contents import Entry, _has_memory, _refill, differing
from .._models._objects import (
    _CONSTANTS,
    CONTAINERS,
    PlainData,
    in_slots,
    items_of,
    put_back_slots,
    unless_constant,
)
from .._models._snapshots import Weights

Tensor = torch.Tensor

_MOST_ITEMS = 1 << 18  # of a container that every attempt looks through: a part may hold a data set


def _by_key(container: Any) -> dict[Any, Any]:
    return dict(container if isinstance(container, dict) else enumerate(container))


class Part:
    """Its attributes and containers can go back, and an optimizer's rates. Its other tensors are not copied, but only watched.

    ``seen`` has the ids of what is kept elsewhere, and gains those of what is kept here.
    """

    def __init__(self, part: object, seen: set[int]) -> None:
        self._containers: list[tuple[Any, dict[Any, Any], list[Any]]] = []
        self._slots: list[tuple[object, dict[str, Any]]] = []
        self._tensors: list[Tensor] = []
        self._plain, self._is_opaque = PlainData(), False
        groups = part.param_groups if isinstance(part, Optimizer) else []
        rates = (value for group in groups for value in group.values() if type(value) is Tensor and value.numel() == 1)
        self._rates = [(rate, rate.detach().clone()) for rate in rates]
        seen.update(id(rate) for rate, _ in self._rates)
        todo = [part]
        while todo:
            value = todo.pop()
            if not issubclass(type(value), _CONSTANTS) and id(value) not in seen:
                seen.add(id(value))
                todo += self._save(value)
        self._versions = self._read_versions()
        self.is_optimizer = isinstance(part, Optimizer)  # whose tensors are too large to read in every attempt
        shards = [] if self.is_optimizer else map(local, self._tensors)
        self._bits = Weights(each for each in shards if is_plain(each) and each.layout == torch.strided and _has_memory(each))

    def _save(self, value: Any) -> Iterable[Any]:
        """Returns what it holds."""
        kind = type(value)  # isinstance() would ask a proxy, which may be dead
        if issubclass(kind, Tensor):
            if not (torch.nn.parameter.is_lazy(value) or value.is_inference()):
                self._tensors.append(value)
        elif issubclass(kind, torch.nn.Module):
            return [*value.parameters(), *value.buffers()]
        elif issubclass(kind, (*CONTAINERS, tuple)) and len(value) <= _MOST_ITEMS:
            if not isinstance(value, tuple):
                self._containers.append((value, _by_key(value), items_of(value)))
            return unless_constant(list(value.values() if isinstance(value, dict) else value))
        elif hasattr(kind, "state_dict") or self._plain.new_parts(value) is not None:
            self._slots.append((value, slots := in_slots(value)))
            return [getattr(value, "__dict__", None), *slots.values()]
        elif not callable(value):
            self._is_opaque = True  # such as an iterator, which would not go back with its counter
        return ()

    def _read_versions(self) -> list[int]:
        return list(map(own_version_of, self._tensors))

    def changes(self) -> Iterator[Entry]:
        for container, before, _ in self._containers:
            yield from ((id(container), key) for key in differing(before, _by_key(container)))
        for owner, before in self._slots:
            yield from ((id(owner), key) for key in differing(before, in_slots(owner)))
        yield from ((id(rate), None) for rate, before in self._rates if not torch.equal(rate, before))

    def holders(self) -> list[object]:
        return [saved[0] for saved in (*self._containers, *self._slots, *self._rates)]

    def has_written_tensors(self) -> bool:
        return self._read_versions() != self._versions or self._bits.differ()

    def can_go_back(self) -> bool:
        return not self.has_written_tensors() and (self.is_optimizer or not (self._is_opaque and any(self.changes())))

    def put_back(self) -> None:
        for container, _, items in self._containers:
            _refill(container, items)
        for owner, before in self._slots:
            put_back_slots(owner, before)
        for rate, value in self._rates:
            rate.data.copy_(value)


def save_rest(state: Mapping[str, object], trained: Iterable[int]) -> dict[str, Part]:
    """``trained`` has the ids of parameters, which FSDP2 may have swapped out. Optimizers come first, as others may hold them."""
    modules = [module for part in state.values() if isinstance(part, torch.nn.Module) for module in part.modules()]
    models = {*map(id, modules), *(id(buffer) for module in modules for buffer in module.buffers(recurse=False))}
    seen = {*models, *(id(parameter) for module in modules for parameter in module.parameters(recurse=False)), *trained}
    names = sorted(state, key=lambda name: not isinstance(state[name], Optimizer))
    return {name: Part(state[name], seen) for name in names if id(state[name]) not in seen}
