"""Whether a script that has gone back has also put its weights back. Only their values can show that."""

from __future__ import annotations

import weakref

import torch
from torch.optim.optimizer import Optimizer
from torch.utils.weak import WeakIdKeyDictionary

from .._compat.tensors import is_plain
from .._data._staging import local

Tensor = torch.Tensor

_WEIGHTS, _ELEMENTS = 4, 32  # in a sample, which is kept for thousands of iterations
_left = WeakIdKeyDictionary()  # by optimizer, a sample after its last step


class Update:
    """The weights as an optimizer's step finds them."""

    def __init__(self, optimizer: Optimizer) -> None:
        self._optimizer, self._found = weakref.ref(optimizer), _sample(optimizer)
        self._last_left = _left.setdefault(optimizer, self._found)

    def comes_on_top_of(self, earlier: Update) -> bool:
        """Whether more elements are as the last step left them than as the earlier one found them."""
        is_same = self._optimizer() is earlier._optimizer()
        return is_same and _matches(self._found, self._last_left) > _matches(self._found, earlier._found)


def note_step(optimizer: Optimizer) -> None:
    if optimizer in _left:
        _left[optimizer] = _sample(optimizer)


def _matches(a: Tensor, b: Tensor) -> int:
    return sum(x == y for x, y in zip(a.tolist(), b.tolist()))


@torch.no_grad()
def _sample(optimizer: Optimizer) -> Tensor:
    """It stays on its device, so that no step waits for a GPU."""
    trained = [each for group in optimizer.param_groups for each in group["params"] if each.requires_grad]
    shards = map(local, trained[:: -(len(trained) // _WEIGHTS + 1)])
    held = [each for each in shards if is_plain(each) and each.layout == torch.strided and each.untyped_storage().nbytes()]
    picked = [each.flatten()[:: each.numel() // _ELEMENTS + 1] for each in held if each.device == held[0].device]
    return torch.cat(picked) if picked else torch.empty(0)
