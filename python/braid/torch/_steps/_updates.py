"""Whether a script that has gone back has also put its weights back. Only their values can show that."""

from __future__ import annotations

import math
import weakref
from typing import NamedTuple

import torch
from torch.optim.optimizer import Optimizer
from torch.utils.weak import WeakIdKeyDictionary

from .._compat.tensors import is_plain
from .._data._staging import local

Tensor = torch.Tensor

_WEIGHTS, _ELEMENTS = 4, 32  # in a sample, which is kept for thousands of iterations
_NEARER = 4  # times. Of a rounded checkpoint's elements, fewer than half land so near the later weights
_DEVIATIONS = 3  # by which those must outnumber the rest, so that it takes ten
_left = WeakIdKeyDictionary()  # by optimizer, a sample after its last step
_gaps = WeakIdKeyDictionary()  # and the samples on either side of what the script last did between iterations' steps


class _Sample(NamedTuple):
    values: Tensor
    source: int  # a hash of which weights they are of


class Update:
    """The weights as an optimizer's step finds them."""

    def __init__(self, optimizer: Optimizer) -> None:
        self._optimizer, self._found = weakref.ref(optimizer), _sample(optimizer)
        self._last_left = _left.setdefault(optimizer, self._found)
        gap = self._last_left, self._found
        self._last_gap, _gaps[optimizer] = _gaps.get(optimizer, gap[:1] * 2), gap

    def comes_on_top_of(self, earlier: Update) -> bool:
        """Whether more elements are as the last step left them than as the earlier one found them."""
        is_same = self._optimizer() is earlier._optimizer()
        return is_same and _matches(self._found, self._last_left) > _matches(self._found, earlier._found)

    def goes_on_from_last(self, earlier: Update) -> bool:
        """The same for a script that writes to every weight, as a decay does: its write is small, or much like its last."""
        samples = self._found, earlier._found, self._last_left, *self._last_gap
        if len({sample.source for sample in samples}) > 1:
            return False
        found, old, left, before, after = (sample.values.tolist() for sample in samples)
        written = [value + stop - start for value, start, stop in zip(left, before, after, strict=True)]
        return _is_much_nearer(found, left, old) or _is_much_nearer(found, written, old)


def note_step(optimizer: Optimizer) -> None:
    if optimizer in _left:
        _left[optimizer] = _sample(optimizer)


def _matches(a: _Sample, b: _Sample) -> int:
    return sum(x == y for x, y in zip(a.values.tolist(), b.values.tolist()))


def _is_much_nearer(found: list[float], new: list[float], old: list[float]) -> bool:
    """To the new, in more elements than chance allows. Equal ones count once, as a checkpoint may have rounded them alike."""
    votes = {x: _NEARER * abs(x - a) < abs(x - b) for x, a, b in zip(found, new, old, strict=True) if a != b}
    return 2 * sum(votes.values()) - len(votes) > _DEVIATIONS * math.sqrt(len(votes))


@torch.no_grad()
def _sample(optimizer: Optimizer) -> _Sample:
    """It stays on its device, so that no step waits for a GPU."""
    trained = [each for group in optimizer.param_groups for each in group["params"] if each.requires_grad]
    chosen = trained[:: -(len(trained) // _WEIGHTS + 1)]
    shards = map(local, chosen)
    held = [each for each in shards if is_plain(each) and each.layout == torch.strided and each.untyped_storage().nbytes()]
    picked = [each.flatten()[:: each.numel() // _ELEMENTS + 1] for each in held if each.device == held[0].device]
    source = hash((*map(id, chosen), *(each.shape for each in held), *map(len, picked)))
    return _Sample(torch.cat(picked) if picked else torch.empty(0), source)
