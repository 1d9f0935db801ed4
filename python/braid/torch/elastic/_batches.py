"""Global batches of one size, whichever sites take part.

Only a commit says whose gradients a sum holds. So a batch is dealt to the ranks of the last sum's members, and counts only if all
those are in the next. Otherwise it is dealt again. A site that was dealt none computes with a weight of 0.
"""

from __future__ import annotations

import functools
import operator
from collections.abc import Mapping
from typing import Any

import numpy as np


class GlobalBatches:
    """Batches of ``size`` indices below ``samples``, for Elastic.batches(). Give it to Elastic as a part of the state.

    Each pass over the samples has an order of its own, unless ``seed`` is None, and a batch may span two.

    Attributes:
        number: How many batches have counted.
        indices: This rank's share of the next.
        weight: By which to multiply the mean loss of those.
    """

    def __init__(self, samples: int, size: int, seed: int | None = 0) -> None:
        if min(operator.index(samples), operator.index(size)) < 1:
            raise ValueError(f"samples and size must be at least 1, and are {samples} and {size}")
        self._samples, self._size, self._seed = samples, size, seed
        self._order = functools.lru_cache(maxsize=2)(lambda turn: np.random.RandomState([seed or 0, turn]).permutation(samples))
        self._ranks: list[int] = []  # by site's id, how many share the next batch
        self.indices: list[int] = []
        self.number, self.weight = 0, 0.0

    def whole(self, number: int) -> list[int]:
        """The indices of a batch."""
        places = (divmod(place, self._samples) for place in range(number * self._size, (number + 1) * self._size))
        return [place if self._seed is None else int(self._order(turn)[place]) for turn, place in places]

    def state_dict(self) -> dict[str, Any]:
        settings = {"samples": self._samples, "size": self._size, "seed": str(self._seed)}
        return {**settings, "number": self.number, "ranks": " ".join(map(str, self._ranks))}  # DCP would load no longer list

    def load_state_dict(self, state: Mapping[str, Any]) -> None:
        own = self.state_dict()
        if unlike := [key for key in ("samples", "size", "seed") if state[key] != own[key]]:
            raise ValueError(f"the run's GlobalBatches has {unlike[0]}={state[unlike[0]]}, and this one {own[unlike[0]]}")
        self.number, self._ranks = state["number"], list(map(int, state["ranks"].split()))

    def deal(self, site: int, rank: int, ranks: int, most_ranks: int) -> None:
        """Give this ``rank``, of a ``site`` that has so many ``ranks``, its share. ``most_ranks`` bounds those of all sites."""
        batch, total = self.whole(self.number), sum(self._ranks)
        share = batch[sum(self._ranks[:site]) + rank :: total] if self._ranks[site : site + 1] == [ranks] else []
        # A pass needs samples even for nothing, and no more than its memory is meant for.
        self.indices, self.weight = share or batch[:: total or most_ranks], len(share) * total / self._size

    def count(self, ranks: list[int]) -> float:
        """A sum has had so many ranks of each site. Returns what makes its average the batch's, or 0 if it lacks a share."""
        dealt, self._ranks = self._ranks, ranks
        if not dealt or any(planned not in (0, present) for planned, present in zip(dealt, ranks, strict=True)):
            return 0.0
        self.number += 1
        return sum(ranks) / sum(dealt)
