"""What the ranks of a fixed job compare in every pass that reduces a model's gradients. It only refuses.

A rank that catches an exception of its own may tell Braid nothing. If it then begins again, it alone has cleared its gradients
since the last pass. If it goes on to the next iteration, it alone has left out an update.
"""

from __future__ import annotations

import functools
from collections.abc import Callable
from dataclasses import replace

import torch

from .. import _compat
from .._data._collectives import all_reduce
from .._data._staging import local, raw
from .._steps._pipeline import Attempt
from .._steps._position import ONCE
from .._steps._work import Work
from .._steps.sync import Sync
from ._guard import Watch, bounds_by_team, digest

Tensor = torch.Tensor

_SAMPLED, _SAMPLE = 16, 256  # about so many parameters are compared, and so many elements of each

_CLEARED = f"only some ranks have cleared their gradients, as if they had begun an iteration again. {ONCE}"
_MISSED = (
    "zero_grad() does not reach the gradients that FSDP2 holds back, so they would count all the same: "
    "call it only before an iteration's first pass"
)
_UPDATED = "only some ranks have updated their weights"


def is_clear(parameter: Tensor) -> bool:
    return parameter.grad is None or not local(parameter.grad).any()


class Passes:
    """Call look() as any backward pass begins, and expect_gradients() if it reduces them.

    Ranks that hold the same parameters are one of ``teams``: see Channel. It is 0 if no two do.
    They must also give the model the same ``name``.

    Attributes:
        missed: FSDP2's units whose held gradients a zero_grad() has missed, since the last pass that reduced any.
    """

    def __init__(self, sync: Sync, teams: int, trained: Callable[[], list[Tensor]], name: str = "") -> None:
        self._sync, self._teams, self._trained, self._name = sync, teams, trained, name
        self._looked_in = _compat.autograd.NO_PASS
        self.restart()

    def restart(self) -> None:
        """Forget all passes, as every rank must at the same point."""
        self._last: Attempt | None = None  # that has reduced gradients
        self._version = -1  # the weights', as of then
        self.missed: set[object] = set()
        self._cleared: bool | None = True  # since the last. None if this rank cannot tell

    def look(self) -> None:
        looked_in, self._looked_in = self._looked_in, _compat.autograd.backward_pass()
        if looked_in != self._looked_in:
            self.note_clearing()

    @torch.no_grad()
    def note_clearing(self) -> None:
        if not self._cleared and all(map(is_clear, reversed(self._trained()))):
            # A shard of a rank's own may be all zeros, or empty, where another rank's is not.
            self._cleared = True if self._teams or all(parameter.grad is None for parameter in self._trained()) else None

    def expect_gradients(self, watch: Watch | None = None) -> None:
        """Tell the model's Watch first."""
        self._sync.riders[self] = functools.partial(self._ride, watch)

    def _ride(self, watch: Watch | None, attempt: Attempt) -> None:
        if self._last is attempt:
            return
        numbers = None if self._cleared is None else int(self._cleared), self._weights(watch), len(self.missed)
        self._last, self._cleared = attempt, False
        self.missed.clear()
        bounds = torch.stack([bounds_by_team(self._sync, self._teams or 1, number) for number in numbers])
        work = self._sync.start(replace(all_reduce([bounds], "max"), subject=self._name))
        self._sync.finish_with_backward(work)
        _compat.autograd.after_backward(functools.partial(self._check, work, watch))

    def _weights(self, watch: Watch | None) -> int:
        """A number that the ranks of a team share if all have made the same updates."""
        if watch is None:
            was, self._version = self._version, sum(map(_compat.autograd.version_of, self._trained()))
            return int(self._version != was)
        trained = [parameter for parameter in self._trained() if watch.compares and not parameter.is_meta]
        shards = [local(parameter.detach()) for parameter in trained[:: len(trained) // _SAMPLED + 1]]
        parts = [shard.flatten()[:_SAMPLE] for shard in shards if shard.numel()]
        return digest(torch.cat([raw(part.to(parts[0].device)) for part in parts])) if parts else 0

    def _check(self, work: Work, watch: Watch | None) -> None:
        if not work.is_success():
            return
        bounds = work.outputs[0].view(3, -1, 2)
        cleared, updated, some_missed = bounds.sum(2).any(1).tolist()
        if cleared or (some_missed and self._teams):  # an empty shard of a rank's own may not show it
            raise self._sync.give_up(_CLEARED)
        if bounds[2].max() > 0:
            raise self._sync.give_up(_MISSED)
        if updated and (watch is None or not work.operation.attempt.ended):
            raise self._sync.give_up(_UPDATED)
        if updated and watch is not None:  # the guard names the tensor and the site, in one more step of this pass
            watch.guard.hasten()
            watch.expect_gradients()
            self._sync.barrier()
