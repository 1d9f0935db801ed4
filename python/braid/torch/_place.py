"""Where a model is in its iteration, which the ranks of a fixed job compare in every pass that reduces gradients.

After a signal, one rank may begin its iteration again while the others go on. Nothing at that rank shows it for certain:
a script whose update was skipped makes the same calls. Its gradients then hold fewer passes than the others', though, or
its weights have stood still while theirs moved. That aborts the step, so that all begin again.
"""

from __future__ import annotations

import functools
from collections import Counter
from dataclasses import dataclass, field
from typing import Callable, Iterable, Sized

import torch

from ..errors import AbortedError
from . import _collectives, _compat, _progress
from ._guard import Watch, bounds_by_team, digest
from ._pipeline import Attempt
from ._spoilt import is_clear, local
from .sync import Setback, Sync

Tensor = torch.Tensor

_WITNESSES, _SAMPLE = 16, 256  # about so many parameters are looked at, and so many elements of each one's weights
_REORDERING = 1 << 32  # each counts as so many passes, to be compared with them
_WHOLE = -1  # all the parameters as one more witness, since every other's gradient may be zero


@dataclass
class _Pass:
    """One that has reduced gradients, as it was before they were added."""

    attempt: Attempt | None = None
    passes: Counter[int] = field(default_factory=Counter)  # by witness, how many reduced passes its gradient held
    weights: dict[int, Tensor] = field(default_factory=dict)
    moved: bool = False  # the weights had, since the pass before
    setbacks: int = field(default_factory=_progress.setbacks)
    updates: int = field(default_factory=_progress.updates)


class Place:
    """Call look() as any backward pass begins, and expect_gradients() if it reduces them.

    Ranks that hold the same parameters are one of ``teams``: see Channel. It is 0 if no two do.
    They must also have had as many ``reorderings`` of their gradients.
    """

    def __init__(self, sync: Sync, teams: int, parameters: Callable[[], Iterable[Tensor]], reorderings: Sized = ()) -> None:
        _progress.count_updates()
        self._sync, self._teams, self._parameters, self._reorderings = sync, teams, parameters, reorderings
        self.born = _progress.updates()  # earlier ones may have been of other parameters with the same ids
        self.restart()

    def restart(self) -> None:
        """Forget all passes, as every rank must at the same point."""
        self._committed = self._last = _Pass()
        self._trusted = _progress.setbacks()  # as of the last iteration that all ranks were seen to begin together
        self._cleared: set[int] = set()  # witnesses, since the last pass that was sent
        self._looked_in = _compat.NO_PASS
        self._has_differed = False  # since the weights last moved
        self._used: tuple[int, dict[int, Tensor]] | None = None  # the updates and the weights, at this rank's last pass
        self._nth = 0  # how many passes it has made since its optimizer stepped, or a pass failed
        self._holds_a_pass = False  # the gradients do

    @torch.no_grad()
    def look(self, holds_back: bool = False) -> None:
        """Note which gradients are clear."""
        if self._looked_in == _compat.backward_pass():
            return
        self._looked_in = _compat.backward_pass()
        # A shard of a rank's own may be all zeros, or empty, where another rank's is not.
        self._cleared |= {i for i, p in self._witnesses().items() if p.grad is None or (self._teams and is_clear(p))}
        if clear := self._are_all_clear():
            self._cleared.add(_WHOLE)
        # Not by the weights, which a forward pass may write.
        is_amid = self._used is not None and not _progress.has_updated(map(id, self._parameters()), self._used[0])
        self._nth = 1 + (self._nth if is_amid else 0)
        self._sync.script.note_pass(self._sync, self, self._parameters(), self._nth, clear and self._holds_a_pass and is_amid)
        self._holds_a_pass = not holds_back or (self._holds_a_pass and not clear)
        self._used = _progress.updates(), self._weights()

    def expect_gradients(self, watch: Watch | None = None) -> None:
        """Tell the model's Watch first."""
        self._sync.riders[self] = functools.partial(self._ride, watch)

    def forget_pass(self, setback: Setback) -> None:
        self._holds_a_pass &= not setback.failed
        if setback.spoilt_pass is not None:
            self._nth = 0
        self._sync.riders.pop(self, None)

    def may_go_back(self) -> bool:
        """Whether a script that is handling an exception may begin its iteration again. In a part of the world an abort may be final."""
        return not self._sync.is_partial and self.is_amid_iteration()

    def is_amid_iteration(self) -> bool:
        """Whether the weights have stood still since this rank's last pass, which may have been the iteration's last."""
        return self._used is not None and not self._have_moved(*self._used)

    def _are_all_clear(self) -> bool:
        return all(is_clear(parameter) for parameter in reversed(list(self._parameters())) if parameter.requires_grad)

    def _have_moved(self, updates: int, before: dict[int, Tensor]) -> bool:
        if _progress.has_updated(map(id, self._parameters()), updates):
            return True
        return any(not torch.equal(before[i].to(sample), sample) for i, sample in self._weights().items() if i in before)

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
            self._committed = self._last
            passes.update([_WHOLE, *self._last.weights])
            if self._last.moved:
                self._has_differed, self._trusted = False, self._last.setbacks
        for i in self._cleared:
            del passes[i]
        moved = self._have_moved(self._committed.updates, self._committed.weights)
        self._cleared, self._last = set(), _Pass(attempt, passes, self._weights(), moved)
        compared = watch is not None and watch.compares and watch.guard.is_comparing  # and says more of weights that differ
        is_suspect, is_first_since = self._last.setbacks != self._trusted, self._last.setbacks != self._committed.setbacks
        # A shard of a rank's own may have no gradient but zeros, and never move. Such a rank says only what matters, or what it knows.
        numbers = (
            digest(sorted(passes.items())) if self._teams else passes[_WHOLE] or (0 if is_first_since else None),
            int(moved) if not compared and (self._teams or moved or is_suspect) else None,
        )
        suspect = torch.tensor([self._sync.job.rank if is_suspect else -1], device="cpu")
        held = passes[_WHOLE] + _REORDERING * len(self._reorderings) if self._teams else None
        self._send(attempt, torch.cat([suspect, *(bounds_by_team(self._sync, self._teams or 1, number) for number in (held, *numbers))]))
        self._sync.script.note_comparison(self._sync)

    def _send(self, attempt: Attempt, summary: Tensor) -> None:
        """Scripts whose ranks clear or update in ways of their own are left alone, unless some rank has had a setback.

        But not if only some have cleared all their gradients, as one does that begins again without settle().
        """
        sites = self._sync.job.sites

        def check(total: Tensor) -> list[Tensor]:
            differences = total[1:].view(-1, 2).sum(1)
            if (differences[: self._teams] >= _REORDERING // 2).any():
                attempt.hopeless = "a step has aborted while DDP reordered its buckets, and only some ranks have the new order"
            if differences[: self._teams].any() or (total[0] >= 0 and differences.any()):
                attempt.discordant, self._has_differed = self._has_differed, True  # beginning again has not helped
                site = sites[int(total[0])] if total[0] >= 0 else ""
                who = f"a rank, perhaps at {site}," if site else "some rank has cleared its gradients alone, as if it"
                raise AbortedError(f"step aborted: {who} has begun its iteration again, so all must", site=site, cause="mismatch")
            return []

        self._sync.finish_with_backward(self._sync.start(_collectives.all_reduce([summary], "max").then("place", [], check)))
