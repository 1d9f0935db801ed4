"""The collectives whose results go to one rank, with no more bytes between the sites than they need.

They are for a fixed job. Any other makes them of the collectives that give every site the whole.
A site with fewer ranks than shards has zeros in the place of those that it lacks.
"""

from __future__ import annotations

import itertools
from collections.abc import Iterable, Sequence
from dataclasses import replace

import torch

from ..._arrays import Reduction
from . import _collectives
from ._collectives import Collective, Transfer, _describe, _viewed, flatten, lengths
from ._site import Channel

Tensor = torch.Tensor


class Pairwise:
    """``places`` holds each rank's site number and its rank there."""

    def __init__(self, rank: int, places: list[tuple[int, int]]) -> None:
        self._rank, self._places, self._ranks = rank, places, {place: rank for rank, place in enumerate(places)}
        self._site, self._local = places[rank]
        self._sites = len({site for site, _ in places})
        self._per_site = 1 + max(local for _, local in places)  # at the largest
        self.padding = self._sites * self._per_site / len(places)  # the times that it multiplies the bytes

    def _at(self, site: int) -> list[int]:
        return [self._ranks[site, local] for local in range(self._per_site) if (site, local) in self._ranks]

    def _padded(self, parts: Sequence[Tensor], places: Iterable[tuple[int, int]]) -> list[Tensor]:
        """The parts, which are by rank, in the order of the places."""
        return [parts[self._ranks[place]] if place in self._ranks else torch.zeros_like(parts[0]) for place in places]

    def reduce(self, tensor: Tensor, op: Reduction, root: int) -> Collective:
        everywhere, root_site = _collectives.all_reduce([tensor], op), self._places[root][0]
        here, outputs = root_site == self._site, [tensor] if root == self._rank else []

        def prepare(site: Channel) -> list[Transfer]:
            shards = _all(everywhere, site)
            return [Transfer("reduce", t.source, t.result * here, {**t.fields, "root": root_site}) for t in shards]

        def finish(site: Channel, shards: Sequence[Tensor]) -> Sequence[Tensor]:
            return everywhere.finish(site, shards)[: len(outputs)] if here else []

        return Collective(f"{everywhere.signature} to {root}", [tensor], outputs, prepare, finish, reduces=True)

    def reduce_scatter(self, output: Tensor, inputs: Sequence[Tensor], op: Reduction) -> Collective:
        """The inputs, end to end, have an equal part for each rank. A shard is made of the parts of one rank at every site."""
        by_shard = [(site, local) for local in range(self._per_site) for site in range(self._sites)]

        def prepare(site: Channel) -> list[Transfer]:
            parts = flatten(inputs).view(len(self._places), output.numel()).unbind()
            everywhere = _collectives.all_reduce(self._padded(parts, by_shard), op)
            return [replace(t, kind="reduce_scatter", result=t.result // self._sites) for t in _all(everywhere, site)]

        def finish(site: Channel, own: Sequence[Tensor]) -> list[Tensor]:
            return [_viewed(_collectives.reduced(site, own[0], output.dtype, op), output.dtype)]

        signature = _collectives.all_reduce(inputs, op).signature  # which also checks the call
        return Collective(f"{signature} scattered", inputs, [output], prepare, finish, reduces=True)

    def gather(self, tensor: Tensor, root: int) -> Collective:
        """Yields a row from each rank at the root's site, and none elsewhere."""
        root_site, size = self._places[root][0], tensor.numel()
        arriving = self._sites * size * (root_site == self._site)

        def prepare(site: Channel) -> list[Transfer]:
            rows = [flatten([tensor]) if shard == self._local else tensor.new_zeros(size) for shard in site.mine]
            return [Transfer("gather", row, arriving, {"root": root_site}) for row in rows]

        def finish(site: Channel, arrived: Sequence[Tensor]) -> list[Tensor]:
            return self._by_rank(site, arrived, size) if root_site == self._site else []

        return Collective(f"gather {size} {_describe(tensor)}", [tensor], [], prepare, finish)

    def scatter(self, output: Tensor, inputs: Sequence[Tensor], root: int) -> Collective:
        (root_site, carrier), size = self._places[root], self._per_site * output.numel()

        def prepare(site: Channel) -> list[Transfer | None]:
            places = itertools.product(range(self._sites), range(self._per_site))
            source = flatten(self._padded(inputs, places)) if root == self._rank else output.new_empty(0)
            return [Transfer("scatter", source, size, {"root": root_site}) if shard == carrier else None for shard in site.mine]

        def finish(site: Channel, arrived: Sequence[Tensor]) -> list[Tensor]:
            ours = site.broadcast(arrived[0] if arrived else output.new_empty(size), carrier % site.size)
            return [ours.view(self._per_site, output.numel())[self._local]]

        return Collective(f"scatter {root} {size} {_describe(output)}", inputs, [output], prepare, finish)

    def all_to_all(self, inputs: Sequence[Tensor], table: Tensor) -> Collective:
        """Yields what each rank has sent this one. By then ``table`` says how many elements, by sender and then receiver.

        What a rank has for one site is padded to the most that any rank has for any site.
        """
        if self.padding > 1:
            return self._all_to_all_by_sites(inputs, table)

        def block() -> int:
            return max(int(table[:, self._at(to)].sum(1).max()) for to in range(self._sites))

        def prepare(site: Channel) -> list[Transfer]:
            size, row = block(), []
            for to in range(self._sites):
                parts = [inputs[rank] for rank in self._at(to)]
                row += [*parts, parts[0].new_zeros(size - sum(lengths(parts)))]
            return [Transfer("all_to_all", flatten(row), self._sites * size)]

        def finish(site: Channel, arrived: Sequence[Tensor]) -> list[Tensor]:
            starts, counts = table[:, self._at(self._site)[: self._local]].sum(1).tolist(), table[:, self._rank].tolist()
            rows = self._by_rank(site, arrived, block())
            return [row[start : start + count] for row, start, count in zip(rows, starts, counts)]

        return Collective(f"all_to_all {_describe(inputs[0])}", [*inputs, table], [], prepare, finish)

    def _all_to_all_by_sites(self, inputs: Sequence[Tensor], table: Tensor) -> Collective:
        """For unequal sites. All that one has for another is one row, of which each shard carries an equal block."""
        ranks = [self._at(site) for site in range(self._sites)]
        rows: list[Tensor] = []  # this site's, for each

        def counts(source: int, to: int) -> Tensor:
            return table[ranks[source]][:, ranks[to]]

        def block() -> int:
            return -(-max(int(counts(*pair).sum()) for pair in itertools.permutations(range(self._sites), 2)) // self._per_site)

        def prepare(site: Channel) -> list[Transfer]:
            sent, size = table[ranks[self._site]], block()
            parts = site.by_ranks().all_gather([flatten(inputs)], sent.sum(1).tolist()).split(sent.flatten().tolist())
            rows[:] = [torch.cat([parts[i * len(table) + rank] for i in range(len(sent)) for rank in theirs]) for theirs in ranks]
            padded = rows[0].new_zeros(self._sites, self._per_site, size)
            for to in set(range(self._sites)) - {self._site}:
                padded[to].view(-1)[: len(rows[to])] = rows[to]
            return [Transfer("all_to_all", flatten([padded[:, shard]]), self._sites * size) for shard in site.mine]

        def finish(site: Channel, arrived: Sequence[Tensor]) -> list[Tensor]:
            size = len(arrived[0])
            mine: dict[int, Tensor] = {}
            blocks = site.all_gather(arrived, [size] * self._per_site).view(self._per_site, self._sites, size // self._sites)
            for source, senders in enumerate(ranks):
                row = rows[source] if source == self._site else blocks[:, source].flatten()
                sizes = counts(source, self._site).flatten().tolist()
                mine.update(zip(senders, row[: sum(sizes)].split(sizes)[self._local :: site.size], strict=True))
            return [mine[rank] for rank in range(len(table))]

        return Collective(f"all_to_all {_describe(inputs[0])}", [*inputs, table], [], prepare, finish)

    def _by_rank(self, site: Channel, arrived: Sequence[Tensor], size: int) -> list[Tensor]:
        """Every rank's row, of which this one has brought its peers'."""
        rows = site.all_gather(arrived, [self._sites * size] * self._per_site).view(self._per_site, self._sites, size)
        return [rows[local, at] for at, local in self._places]


def _all(collective: Collective, site: Channel) -> list[Transfer]:
    return [transfer for transfer in collective.prepare(site) if transfer]
