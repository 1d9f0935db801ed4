"""Buffers with persistent=False, which no state_dict() has, and which are handed over with the state all the same."""

from __future__ import annotations

import weakref
from collections.abc import Iterable, Iterator, Mapping
from typing import Any

import torch

from .._compat.buffers import slots
from .._compat.tensors import is_plain
from .._data._staging import local
from .._models._guard import digest

Tensor = torch.Tensor


class Unsaved:
    """They may be caches, whose sizes each rank's own data sets, and attributes describe.

    So they are not compared, and a rank keeps any that has another shape than its peer's.
    """

    def __init__(self, models: Iterable[torch.nn.Module]) -> None:
        self._models = list(models)
        self._originals = {name: weakref.ref(buffer) for name, _, _, buffer in self._all()}

    def _all(self) -> Iterator[tuple[str, Any, str, Tensor]]:
        for number, model in enumerate(self._models):
            for name, (module, attribute) in slots(model, persistent=False).items():
                buffer = getattr(module, attribute)
                if buffer is None or torch.nn.parameter.is_lazy(buffer) or buffer.is_meta:
                    continue
                if is_plain(local(buffer)):
                    yield f"{number}.{name}", module, attribute, buffer

    def save(self) -> tuple[dict[str, tuple[int, bool]], list[Tensor]]:
        """By name, each one's place in the list, since layers may share one, and whether its module has replaced it."""
        places: dict[int, int] = {}
        index: dict[str, tuple[int, bool]] = {}
        tensors: list[Tensor] = []
        for name, _, _, buffer in self._all():
            if places.setdefault(id(buffer), len(tensors)) == len(tensors):
                tensors.append(local(buffer).detach())
            index[name] = places[id(buffer)], name not in self._originals or self._originals[name]() is not buffer
        return index, tensors

    @torch.no_grad()
    def load(self, index: Mapping[str, tuple[int, bool]], tensors: dict[int, Tensor]) -> None:
        """One that was replaced is replaced here too, since its module may keep the original to go back to."""
        for name, module, attribute, buffer in self._all():
            if name not in index:
                continue
            place, was_replaced = index[name]
            own, theirs = local(buffer), tensors[place]
            if (own.shape, own.dtype, own.layout) != (theirs.shape, theirs.dtype, theirs.layout) or digest(own) == digest(theirs):
                continue
            if own is buffer and (was_replaced or own.layout != torch.strided or 0 in own.stride()):
                tensors[place] = theirs.to(own.device)
                setattr(module, attribute, tensors[place])
            else:
                with torch.inference_mode(own.is_inference()):
                    own.detach().copy_(theirs)
