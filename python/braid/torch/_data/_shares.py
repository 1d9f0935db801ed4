"""A sum's two halves inside a site, as a reduce-scatter and an all-gather of the site's own backend."""

from __future__ import annotations

from collections.abc import Sequence
from dataclasses import replace
from typing import Any

import torch

from ._collectives import Addends, Collective, Transfer, flatten
from ._native import Teams
from ._range import has_overflowed
from ._site import Channel

Tensor = torch.Tensor


class Shares:
    """One sum's tensors. The caller runs scatter() and gather(), and Braid's threads the methods that follow each.

    The backend needs parts of one size. So the sum is padded to a table, with a row for each rank, and in that its shards.
    Once shards have moved from a slow host, the rows are as long as that of the rank with the most.
    """

    def __init__(self, teams: Teams, site: Channel, addends: Addends) -> None:
        self._teams, self._addends = teams, addends
        self.carry_as(site)
        self._rows = self._share = torch.empty(0, device="cpu")
        self._work: Any = None

    def carry_as(self, site: Channel) -> None:
        """Say who carries each shard. It is for before scatter()."""
        self._site = site = site.in_teams(self._addends.teams)
        self._lengths = site.cut(self._addends.size)
        by_rank = [site.shards_of(rank) for rank in range(site.size)] if site.carriers else []
        each = max(map(len, by_rank), default=-(-site.shards // site.size))
        self._shape = site.size, each, self._lengths[0]
        places = sorted((shard, rank * each + i) for rank, shards in enumerate(by_rank) for i, shard in enumerate(shards))
        self._places = [place for _, place in places]  # of each shard in the table, unless they are dealt in turn

    def scatter(self) -> None:
        """The backend would add 16 bits in 16 bits, so those are widened."""
        ranks, each, longest = self._shape
        flat = flatten(self._addends.tensors).to(self._addends.dtype)
        wide = torch.promote_types(flat.dtype, torch.float32)
        size = (len(self._places) or ranks * each) * longest
        if flat.numel() != size or flat.dtype != wide:
            padded = flat.new_zeros(size, dtype=wide)
            padded[: len(flat)].copy_(flat)
            flat = padded
        if self._places:
            table = flat.new_zeros(ranks * each, longest)
            table[self._places] = flat.view(-1, longest)
        else:
            table = flat.view(each, ranks, longest).transpose(0, 1)
        self._rows, self._share = table.reshape(-1), flat.new_empty(each * longest)
        self._work = self._teams.of(self._addends.teams, flat.device).reduce_scatter(self._share, self._rows)

    def transfers(self) -> list[Transfer] | None:
        """None, at every rank of the site, if the backend may have overflowed. Braid's threads must then add the sum again."""
        self._finish_launch()
        total = (self._share / self._site.size if self._addends.op == "avg" else self._share).to(self._addends.dtype)
        self._drain()  # the caller's stream may use the sum's memory again as soon as it is dropped
        self._rows, self._share = total.new_empty(0), total
        if has_overflowed(self._site, [total]):
            return None
        return [Transfer("all_reduce", shard, shard.numel(), self._addends.fields) for shard in self._shards()]

    def keep(self, arrived: Sequence[Tensor]) -> None:
        for shard, result in zip(self._shards(), arrived, strict=True):
            shard.copy_(result)

    def gather(self) -> None:
        self._rows = self._share.new_empty(self._site.size * len(self._share))
        self._work = self._teams.of(self._addends.teams, self._rows.device).all_gather(self._rows, self._share)
        self._teams.gathers += 1

    def values(self, collective: Collective) -> Sequence[Tensor]:
        """For its outputs."""
        self._finish_launch()
        table = self._rows.view(self._shape)
        shards = table.flatten(0, 1)[self._places] if self._places else table.transpose(0, 1)
        return collective.of_sum(shards.reshape(-1)[: self._addends.size])

    def free(self) -> None:
        """No stream may be using its tensors, or the sum's."""
        self._rows = self._share = torch.empty(0, device="cpu")
        self._addends = replace(self._addends, tensors=[])

    def _shards(self) -> list[Tensor]:
        return [row[: self._lengths[i]] for row, i in zip(self._share.view(self._shape[1:]), self._site.mine, strict=False)]

    def _finish_launch(self) -> None:
        work, self._work = self._work, None
        work.wait()
        self._drain()  # NCCL's holds up only the stream

    def _drain(self) -> None:
        if self._share.is_cuda:
            torch.cuda.current_stream().synchronize()
