"""An iteration's sum, which can be taken again without the script.

Results are written only after a commit, so an abort leaves every input as it was. A commit need not count either, as when
a site that has returned was in another epoch. So the sites' claims travel first, and the rest is written only if they allow it.
"""

from __future__ import annotations

from collections.abc import Callable, Sequence
from dataclasses import replace
from typing import Any

import torch

from .._data._collectives import Collective, all_reduce
from .._data._site import Channel
from .._steps._work import Work
from .._steps.sync import Sync

Tensor = torch.Tensor


class Unwatched(Sync):
    """Backward passes neither begin nor end its steps, and nothing waits for a result before the commit."""

    def __init__(self, *args: Any) -> None:
        super().__init__(*args)
        self.follows_backward, self._pipeline.writes_after_commit = False, True

    def finish_with_backward(self, work: Work) -> None:
        pass


class Sum:
    """To make one opens a step, which the Sync commits. ``counts`` is given the maxima of the sites' ``claims``.

    Attributes:
        commits: The job's, as its step was opened.
    """

    def __init__(self, sync: Sync, claims: list[int], counts: Callable[[list[int]], bool]) -> None:
        self._sync, self._counts = sync, counts
        self._kept: list[Collective] = []
        self.send(claims)

    def send(self, claims: list[int]) -> None:
        """Open a step, with all that has been added so far."""
        self.commits, self._maxima = self._sync.job.commits, torch.tensor(claims, device="cpu")
        self._verdict: list[bool] = []
        self._sync.begin()
        self._sync.start(replace(all_reduce([self._maxima], "max"), spoils=True), *self._kept)

    def add(self, *collectives: Collective) -> None:
        """They set off at once. Leave their tensors alone until the sum has counted."""
        kept = [replace(each, spoils=True, finish=self._if_it_counts(each)) for each in collectives]
        self._kept += kept
        if kept:
            self._sync.start(*kept)

    def end(self) -> None:
        """Let go of the tensors."""
        self._kept = []

    def maxima(self) -> list[int]:
        return self._maxima.tolist()

    def _if_it_counts(self, collective: Collective) -> Callable[[Channel, Sequence[Tensor]], Sequence[Tensor]]:
        def finish(site: Channel, arrived: Sequence[Tensor]) -> Sequence[Tensor]:
            self._verdict = self._verdict or [self._counts(self.maxima())]
            return collective.finish(site, arrived) if self._verdict[0] else collective.outputs

        return finish
