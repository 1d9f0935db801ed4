"""Large exchanges in a large site, in a few rounds of few ranks each. Each of 512 ranks talks to 21.

The ranks stand in a grid, and a round is along one of its axes. Neighbours, which most often share a host, are along the
first. It carries the whole tensor, and each later axis only the part that the last has left.
"""

from __future__ import annotations

from collections.abc import Sequence

import numpy as np
import torch

from ..._arrays import Reduction
from ._fold import fold_wide
from ._staging import Landing, raw
from ._tree import LARGEST_MESH, Messages

Tensor = torch.Tensor


def _axes(ranks: int) -> list[int]:
    """Their lengths. Only a prime is longer than LARGEST_MESH."""
    if ranks == 1:
        return []
    length = next(n for n in (*range(LARGEST_MESH, 1, -1), *range(LARGEST_MESH, ranks + 1)) if ranks % n == 0)
    return [length, *_axes(ranks // length)]


class Grid:
    """For one exchange within a ``team`` of two or more, whose members have ``shares`` of a tensor's elements.

    It goes through all its rounds whoever has died, so its result means nothing until the site has agreed that no message failed.
    """

    def __init__(self, messages: Messages, team: range, member: int, shares: Sequence[int]) -> None:
        self._messages, self._shares = messages, list(shares)
        members = np.arange(len(team)).reshape(_axes(len(team)), order="F")
        place = [int(at) for at in np.argwhere(members == member)[0]]
        counts = np.array(shares)[members]
        # In this order of the shares, each message is one stretch of the tensor.
        self._order: list[int] = members.flatten().tolist()
        self._rounds: list[tuple[list[int], int, list[int]]] = []  # its ranks, which of them this is, and the elements of each
        for axis, own in enumerate(place):
            line = np.moveaxis(members, axis, -1)[(*place[:axis], *place[axis + 1 :])]
            self._rounds.append(([team[each] for each in line], own, [int(block.sum()) for block in counts]))
            counts = counts[own]

    def reduce_scatter(self, flat: Tensor, op: Reduction, landing: Landing) -> Tensor:
        """Returns this rank's share. Floats of 16 bits are rounded only after the last round."""
        shares, room = flat.split(self._shares), max(len(ranks) * counts[own] for ranks, own, counts in self._rounds)
        beyond_tables = landing.take(flat, room + len(flat))[room:]
        held = torch.cat([shares[member] for member in self._order], out=beyond_tables)
        for ranks, own, counts in self._rounds:
            sent, table = held.split(counts), landing.take(held, len(ranks) * counts[own]).view(len(ranks), counts[own])
            table[own] = sent[own]
            self._swap(ranks, own, sent, table.unbind())
            held = fold_wide(table, op)
        return held.to(flat.dtype)

    def all_gather(self, share: Tensor, landing: Landing) -> Tensor:
        """Returns all the shares, end to end."""
        whole, ordered = landing.take(share, 2 * sum(self._shares)).tensor_split(2)
        held, swaps = whole, []
        for ranks, own, counts in self._rounds:
            parts = held.split(counts)
            held = parts[own]
            swaps.append((ranks, own, [held] * len(ranks), parts))
        held.copy_(share)
        for swap in reversed(swaps):
            self._swap(*swap)
        shares = dict(zip(self._order, whole.split([self._shares[member] for member in self._order]), strict=True))
        return torch.cat([shares[member] for member in range(len(shares))], out=ordered)

    def _swap(self, ranks: list[int], own: int, sent: Sequence[Tensor], received: Sequence[Tensor]) -> None:
        def addressed(parts: Sequence[Tensor]) -> list[tuple[int, Tensor]]:
            return [(rank, raw(part)) for rank, part in zip(ranks, parts, strict=True) if rank != ranks[own] and len(part)]

        self._messages.swap(sent=addressed(sent), received=addressed(received))
