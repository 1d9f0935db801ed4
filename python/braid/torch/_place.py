"""Where a model is in its iteration, which the ranks of a fixed job compare in every pass that reduces gradients.

After a signal, one rank may begin its iteration again while the others go on. Nothing at that rank shows it for certain:
a script whose update was skipped makes the same calls. Its gradients then hold fewer passes than the others', though, or
its weights have stood still while theirs moved. That aborts the step, so that all begin again.
"""

from __future__ import annotations

import functools
from collections import Counter
from dataclasses import dataclass, field
from typing import Callable, Iterable

import torch

from ..errors import AbortedError
from . import _collectives, _compat, _progress
from ._guard import Watch, bounds_by_team, digest
from ._pipeline import Attempt
from ._spoilt import is_clear, local
from .sync import Sync

Tensor = torch.Tensor

_WITNESSES, _SAMPLE = 16, 256  # about so many parameters are looked at, and so many elements of each one's weights


@dataclass
class _Pass:
    """One that has reduced gradients, as it was before they were added."""

    attempt: Attempt | None = None
    passes: Counter[int] = field(default_factory=Counter)  # by witness, how many reduced passes its gradient held
    weights: dict[int, Tensor] = field(default_factory=dict)
    setbacks: int = field(default_factory=_progress.setbacks)
    updates: int = field(default_factory=_progress.updates)


class Place:
    """Call look() as any backward pass begins, and expect_gradients() if it reduces them.

    Ranks that hold the same parameters are one of ``teams``: see Channel. It is 0 if no two do.
    """

    def __init__(self, sync: Sync, teams: int, parameters: Callable[[], Iterable[Tensor]]) -> None:
        _progress.count_updates()
        self._sync, self._teams, self._parameters = sync, teams, parameters
        self.restart()

    def restart(self) -> None:
        """Forget all passes, as every rank must at the same point."""
        self._committed = self._last = _Pass()
        self._cleared: dict[int, Tensor | bool] = {}  # by witness, since the last pass that was sent
        self._looked_in = _compat.NO_PASS
        self._has_differed = False  # since the weights last moved
        self._used: tuple[int, dict[int, Tensor]] | None = None  # the updates and the weights, when .grad was last added to

    @torch.no_grad()
    def look(self, holds_back: bool = False) -> None:
        """Note which gradients are clear, without waiting for a GPU."""
        if self._looked_in == _compat.backward_pass():
            return
        self._looked_in, witnesses = _compat.backward_pass(), self._witnesses()
        zeros = {i: ~local(p.grad).any() for i, p in witnesses.items() if p.grad is not None}
        if zeros and not self._teams:  # one shard may be all zeros, or empty, where another rank's is not
            zeros = dict.fromkeys(zeros, torch.stack([zero.cpu() for zero in zeros.values()]).all())
        for i in witnesses:
            self._cleared[i] = zeros.get(i, True) | self._cleared.get(i, False)
        if not holds_back:
            self._used = _progress.updates(), self._weights()

    def expect_gradients(self, watch: Watch | None = None) -> None:
        """Tell the model's Watch first."""
        self._sync.riders[self] = functools.partial(self._ride, watch)

    def forget_pass(self) -> None:
        self._sync.riders.pop(self, None)

    def were_gradients_discarded(self) -> bool:
        """Whether the last pass's have been cleared, and never used."""
        if self._used is None:
            return False
        witnesses, (updates, weights) = self._witnesses().values(), self._used
        return all(map(is_clear, witnesses)) and not _progress.has_updated(witnesses, updates) and not _differ(weights, self._weights())

    def _witnesses(self) -> dict[int, Tensor]:
        trained = [(i, parameter) for i, parameter in enumerate(self._parameters()) if parameter.requires_grad]
        return dict(trained[:: len(trained) // _WITNESSES + 1])

    def _weights(self) -> dict[int, Tensor]:
        return {i: local(parameter.detach()).flatten()[:_SAMPLE].clone() for i, parameter in self._witnesses().items()}

    def _ride(self, watch: Watch | None, attempt: Attempt) -> None:
        if self._last.attempt is attempt:
            return
        # Ranks leave a failed step at different points, so only those that committed can be counted.
        passes = self._last.passes.copy()
        if self._last.attempt is not None and self._sync.has_committed(self._last.attempt):
            self._has_differed &= not _differ(self._committed.weights, self._last.weights)
            self._committed = self._last
            passes.update(self._last.weights.keys())
        for i in [i for i, cleared in self._cleared.items() if cleared]:
            del passes[i]
        self._cleared, self._last = {}, _Pass(attempt, passes, self._weights())
        compared = watch is not None and watch.compares and watch.guard.is_comparing  # and says more of weights that differ
        is_suspect = self._last.setbacks != self._committed.setbacks
        # A shard of a rank's own may have no gradient but zeros, and never move. Such a rank says only what matters, or what it knows.
        moved = _progress.has_updated(self._witnesses().values(), self._committed.updates) or _differ(self._committed.weights, self._last.weights)
        numbers = (
            digest(sorted(passes.items())) if self._teams or passes or is_suspect else None,
            int(moved) if not compared and (self._teams or moved or is_suspect) else None,
        )
        suspect = torch.tensor([self._sync.job.rank if is_suspect else -1], device="cpu")
        self._send(attempt, torch.cat([suspect, *(bounds_by_team(self._sync, self._teams or 1, number) for number in numbers)]))

    def _send(self, attempt: Attempt, summary: Tensor) -> None:
        """Scripts whose ranks clear or update in ways of their own are left alone, unless some rank has had a setback."""
        sites = self._sync.job.sites

        def check(total: Tensor) -> list[Tensor]:
            if total[0] >= 0 and total[1:].view(-1, 2).sum(1).any():
                attempt.discordant, self._has_differed = self._has_differed, True  # beginning again has not helped
                site = sites[int(total[0])]
                raise AbortedError(f"step aborted: a rank, perhaps at {site}, has begun its iteration again, so all must", site=site, cause="mismatch")
            return []

        self._sync.finish_with_backward(self._sync.start(_collectives.all_reduce([summary], "max").then("place", [], check)))


def _differ(before: dict[int, Tensor], after: dict[int, Tensor]) -> bool:
    return any(not torch.equal(before[i].to(sample), sample) for i, sample in after.items() if i in before)
