"""What the ranks of a fixed job compare in every pass that reduces a model's gradients. It only refuses.

A rank that catches an exception of its own may tell Braid nothing. If it then begins again, it alone has cleared its gradients
since the last pass. If it goes on to the next iteration, it alone has left out an update.
"""

from __future__ import annotations

import functools
from collections.abc import Callable, Sized
from dataclasses import replace
from typing import NamedTuple

import torch

from .. import _compat
from .._data._collectives import all_reduce
from .._data._staging import raw
from .._steps._pipeline import Attempt
from .._steps._position import NEEDS_ITERATION
from .._steps._work import Work
from .._steps.sync import Sync
from ._guard import Watch, bounds_by_team, digest
from ._spoilt import is_clear, local

Tensor = torch.Tensor

_SAMPLED, _SAMPLE = 16, 256  # about so many parameters are compared, and so many elements of each

_REORDERED = "a step has aborted while DDP reordered its buckets, and only some ranks have the new order"
_CLEARED = f"only some ranks have cleared their gradients, as if they had begun an iteration again; {NEEDS_ITERATION}"
_MISSED = (
    "zero_grad() does not reach the gradients that FSDP2 holds back, so they would count all the same: "
    f"call it only before an iteration's first pass, and to begin again after a signal, {NEEDS_ITERATION}"
)
_UPDATED = "only some ranks have updated their weights"


class _Pass(NamedTuple):
    """One that has reduced gradients."""

    attempt: Attempt | None = None
    cleared: bool | None = False  # they had been, since the last that committed
    version: int = -1  # of the weights


class Passes:
    """Call look() as any backward pass begins, and expect_gradients() if it reduces them.

    Ranks that hold the same parameters are one of ``teams``: see Channel. It is 0 if no two do.
    They must also have had as many ``reorderings`` of their gradients, and give the model the same ``name``.

    Attributes:
        missed: FSDP2's units whose held gradients a zero_grad() has missed, since the last pass that reduced any.
    """

    def __init__(
        self, sync: Sync, teams: int, trained: Callable[[], list[Tensor]], reorderings: Sized = (), name: str = ""
    ) -> None:
        self._name = name
        self._sync, self._teams, self._trained, self._reorderings = sync, teams, trained, reorderings
        self._looked_in = _compat.autograd.NO_PASS
        self.restart()

    def restart(self) -> None:
        """Forget all passes, as every rank must at the same point."""
        self._committed = self._last = _Pass()
        self.missed: set[object] = set()
        self._cleared: bool | None = True  # since the last. None if this rank cannot tell

    @torch.no_grad()
    def look(self) -> None:
        looked_in, self._looked_in = self._looked_in, _compat.autograd.backward_pass()
        if looked_in != self._looked_in and not self._cleared and all(map(is_clear, reversed(self._trained()))):
            # A shard of a rank's own may be all zeros, or empty, where another rank's is not.
            self._cleared = True if self._teams or all(parameter.grad is None for parameter in self._trained()) else None

    def expect_gradients(self, watch: Watch | None = None) -> None:
        """Tell the model's Watch first."""
        self._sync.riders[self] = functools.partial(self._ride, watch)

    def _ride(self, watch: Watch | None, attempt: Attempt) -> None:
        last, cleared = self._last, self._cleared
        if last.attempt is attempt:
            return
        # Ranks leave a failed step at different points, so one that has failed counts as never begun.
        if last.attempt is not None and self._sync.has_committed(last.attempt):
            self._committed = last
        elif last.cleared is not False:
            cleared = cleared or last.cleared
        version = 0 if self._teams else sum(map(_compat.autograd.version_of, self._trained()))
        self._last, self._cleared = _Pass(attempt, cleared, version), False
        numbers = len(self._reorderings), None if cleared is None else int(cleared), self._weights(watch), len(self.missed)
        self.missed.clear()
        bounds = torch.stack([bounds_by_team(self._sync, self._teams or 1, number) for number in numbers])
        work = self._sync.start(replace(all_reduce([bounds], "max"), subject=self._name))
        self._sync.finish_with_backward(work)
        _compat.autograd.after_backward(functools.partial(self._check, work, watch))

    def _weights(self, watch: Watch | None) -> int:
        """A number that the ranks of a team share if all have made the same updates."""
        if watch is None:
            return int(self._last.version != self._committed.version)
        trained = [parameter for parameter in self._trained() if watch.compares and not parameter.is_meta]
        shards = [local(parameter.detach()) for parameter in trained[:: len(trained) // _SAMPLED + 1]]
        parts = [shard.flatten()[:_SAMPLE] for shard in shards if shard.numel()]
        return digest(torch.cat([raw(part.to(parts[0].device)) for part in parts])) if parts else 0

    def _check(self, work: Work, watch: Watch | None) -> None:
        if not work.is_success():
            return
        bounds = work.outputs[0].view(4, -1, 2)
        reordered, cleared, updated, some_missed = bounds.sum(2).any(1).tolist()
        if reordered or cleared or (some_missed and self._teams):  # an empty shard of a rank's own may not show it
            raise self._sync.give_up(_REORDERED if reordered else _CLEARED)
        if bounds[3].max() > 0:
            raise self._sync.give_up(_MISSED)
        if updated and (watch is None or not work.operation.attempt.ended):
            raise self._sync.give_up(_UPDATED)
        if updated and watch is not None:  # the guard names the tensor and the site, in one more step of this pass
            watch.guard.hasten()
            watch.expect_gradients()
            self._sync.barrier()
