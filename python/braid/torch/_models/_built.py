"""Whether a script has overwritten a parameter since its layer was built, by whatever means.

Seeds explain other values, but not other writes. A site that has overwritten what rank 0 has left as it was built has
loaded something that rank 0 lacks. A write through ``.data`` leaves no trace but the values, so a few are kept.
"""

from __future__ import annotations

import enum
from contextlib import suppress

import torch
from torch.utils.weak import WeakIdKeyDictionary

from .._compat.modules import parameters_by_name
from ._read import has_values

Tensor = torch.Tensor

_ELEMENTS = 32  # so that a write such as abs_() never changes all at one rank and none at another
_samples = WeakIdKeyDictionary()  # by module and name, as a parameter may be replaced


class Fate(enum.IntEnum):
    KEPT = 0
    UNKNOWN = 1
    OVERWRITTEN = 2


def note(parent: torch.nn.Module, name: str, layer: torch.nn.Module | None) -> None:
    """A layer has been built by the time that it first gets a parent."""
    if not torch.compiler.is_compiling() and isinstance(layer, torch.nn.Module) and layer not in _samples:
        with suppress(RuntimeError):  # as under a mode that fakes tensors
            _samples[layer] = {key: _sample(each) for key, each in _large_enough(layer)}


def fates(model: torch.nn.Module) -> dict[int, Fate]:
    """By the id of each parameter whose fate is known."""
    known = {}
    for layer in model.modules():
        built = _samples.pop(layer, {})  # DDP is about to overwrite them
        _samples[layer] = {}
        for name, each in _large_enough(layer):
            if name in built:
                is_same = _sample(each) == built[name].to(each.real.dtype).float()
                if is_same.all() or is_same.sum() <= _ELEMENTS // 8:  # 16 bits may match by chance
                    known[id(each)] = Fate.KEPT if is_same.all() else Fate.OVERWRITTEN
    return known


def _large_enough(layer: torch.nn.Module) -> list[tuple[str, Tensor]]:
    return [(name, each) for name, each in parameters_by_name(layer) if has_values(each) and each.numel() >= _ELEMENTS]


def _sample(parameter: Tensor) -> Tensor:
    return parameter.detach().flatten().real[:: parameter.numel() // _ELEMENTS][:_ELEMENTS].to("cpu", torch.float32, copy=True)
