"""torch.distributed's calls, made of the collectives that Braid has."""

from __future__ import annotations

from dataclasses import replace
from typing import Any, Sequence

import torch

from ..._arrays import Reduction
from ...errors import BraidError
from . import _collectives
from ._collectives import Collective, flatten, lengths
from ._pairwise import Pairwise
from ._staging import raw

Tensor = torch.Tensor

_SMALL_EXCHANGE = 16 << 10  # bytes, of all ranks together, that every all_to_all sends with its sizes


def _check_parts(call: str, parts: Sequence[Tensor], count: int, like: Tensor) -> None:
    if len(parts) != count or any(part.numel() != like.numel() or part.dtype != like.dtype for part in parts):
        raise ValueError(f"{call} needs {count} tensors, each with {like.numel()} elements of {like.dtype}")


def _check_whole(call: str, whole: Tensor, count: int, like: Tensor) -> None:
    if whole.numel() != count * like.numel() or whole.dtype != like.dtype:
        raise ValueError(f"{call} needs a tensor with {count} x {like.numel()} elements of {like.dtype}")


def _check_alike(call: str, tensors: Sequence[Tensor]) -> None:
    if len({(tensor.dtype, tensor.device) for tensor in tensors}) != 1:
        raise ValueError(f"{call} needs at least one tensor, and all of one dtype on one device")


def _averages_integers(tensor: Tensor, op: Reduction) -> bool:
    return op == "avg" and not (tensor.is_floating_point() or tensor.is_complex() or tensor.dtype == torch.bool)


def _average_in_halves(tensors: Sequence[Tensor], ranks: int) -> Collective:
    """No type holds a sum of int64s, so their high and low words are added apart."""
    sizes = lengths(tensors)

    def words() -> Collective:
        flat = _collectives.flatten(tensors)
        return _collectives.all_reduce([flat >> 32, flat & 0xFFFFFFFF], "sum")

    def average(*sums: Tensor) -> Sequence[Tensor]:
        high, low = torch.cat(sums).view(2, sum(sizes))
        rest = (high % ranks << 32) + low
        floor = (high // ranks << 32) + rest // ranks
        return (floor + ((floor < 0) & (rest % ranks > 0))).split(sizes)

    both = replace(_collectives.all_reduce([*tensors, *tensors], "sum"), prepare=lambda site: words().prepare(site))
    return both.then("averaged in halves", tensors, average)


class Calls:
    """Makes each call's collective, at one rank. ``places`` holds each rank's site number and its rank there."""

    def __init__(self, rank: int, places: list[tuple[int, int]], elastic: bool) -> None:
        self._rank, self._size, self._places = rank, len(places), places
        self._sites = len({site for site, _ in places})
        self._pairwise = Pairwise(rank, places) if not elastic and self._sites > 1 else None

    def all_reduce(self, tensors: Sequence[Tensor], op: Reduction) -> Collective:
        _check_alike("all_reduce", tensors)
        if op == "avg" and tensors[0].dtype == torch.int64:
            return _average_in_halves(tensors, self._size)
        if _averages_integers(tensors[0], op):
            total = _collectives.all_reduce(tensors, "sum", torch.int64)  # as on NCCL, and Lightning's metrics rely on it
            return total.then("averaged", tensors, lambda *sums: [one.div(self._size, rounding_mode="trunc") for one in sums])
        return _collectives.all_reduce(tensors, op)

    def reduce(self, tensor: Tensor, op: Reduction, root: int) -> Collective:
        self._place(root)
        if self._pairwise and not _averages_integers(tensor, op):
            return self._pairwise.reduce(tensor, op, root)
        outputs = [tensor] if root == self._rank else []
        return self.all_reduce([tensor], op).then(f"to {root}", outputs, lambda total: [total] * len(outputs))

    def reduce_scatter(self, output: Tensor, inputs: Sequence[Tensor], op: Reduction) -> Collective:
        if len(inputs) != self._size or inputs[self._rank].numel() != output.numel() or inputs[0].dtype != output.dtype:
            raise ValueError(f"reduce_scatter needs {self._size} tensors of {output.dtype}, this rank's with {output.numel()} elements")
        if (pairwise := self._scattering(output, op)) and len(set(lengths(inputs))) == 1:
            _check_alike("reduce_scatter", inputs)
            return pairwise.reduce_scatter(output, inputs, op)
        return self.all_reduce(inputs, op).then("scattered", [output], lambda *totals: [totals[self._rank]])

    def reduce_scatter_single(self, output: Tensor, whole: Tensor, op: Reduction) -> Collective:
        _check_whole("reduce_scatter", whole, self._size, output)
        if pairwise := self._scattering(output, op):
            return pairwise.reduce_scatter(output, [whole], op)
        return self.all_reduce([whole], op).then("scattered", [output], self._own_part)

    def broadcast(self, tensor: Tensor, root: int, alone: bool) -> list[Collective]:
        """The root's tensor may be read-only, and is copied onto itself, which writes nothing. In a longer step an abort must still undo what the script did to it."""

        def of_part(views: list[Tensor]) -> Collective:
            sizes = lengths(views)
            whole = _collectives.broadcast(views if root == self._rank else [], tensor, sum(sizes), *self._place(root))
            if root != self._rank:
                return whole.then("in place", views, lambda flat: flat.split(sizes))
            outputs = [] if alone else views
            return replace(whole.then("in place", outputs, lambda flat: [output.data for output in outputs]), keeps=True)

        return [of_part(views) for views in _collectives.parts(tensor)]

    def scatter(self, output: Tensor, inputs: Sequence[Tensor], root: int) -> Collective:
        if root == self._rank:
            _check_parts("scatter", inputs, self._size, output)
        place = self._place(root)
        if self._pairwise:
            return self._pairwise.scatter(output, inputs, root)
        whole = _collectives.broadcast(inputs, output, self._size * output.numel(), *place)
        return whole.then("scattered", [output], self._own_part)

    def all_gather(self, outputs: Sequence[Tensor], tensor: Tensor) -> Collective:
        _check_parts("all_gather", outputs, self._size, tensor)
        return self._rows([tensor]).then("to all", outputs, lambda *rows: rows)

    def all_gather_single(self, output: Tensor, tensor: Tensor) -> Collective:
        _check_whole("all_gather", output, self._size, tensor)
        return self._rows([tensor]).then("to all", [output], lambda *rows: [torch.cat(rows)])

    def gather(self, outputs: Sequence[Tensor], tensor: Tensor, root: int) -> Collective:
        self._place(root)
        if root == self._rank:
            _check_parts("gather", outputs, self._size, tensor)
        return self._rows_at(tensor, root).then(f"to {root}", outputs, lambda *rows: rows[: len(outputs)])

    def gather_single(self, output: Tensor, tensor: Tensor, root: int) -> Collective:
        self._place(root)
        outputs = [output] if root == self._rank else []
        if outputs:
            _check_whole("gather", output, self._size, tensor)
        return self._rows_at(tensor, root).then(f"to {root}", outputs, lambda *rows: [torch.cat(rows) for _ in outputs])

    def all_to_all(self, outputs: Sequence[Tensor], inputs: Sequence[Tensor]) -> list[Collective]:
        """Two collectives. No rank knows how much the others send each other, so the first tells them.

        It also carries a rank's inputs if they are very small. If all are, the second sends nothing.
        """
        if len(outputs) != self._size or len(inputs) != self._size:
            raise ValueError(f"all_to_all needs {self._size} inputs and as many outputs, one for each rank")
        _check_alike("all_to_all", [*outputs, *inputs])
        table = torch.zeros(self._size, self._size, dtype=torch.int64, device="cpu")  # by sender, then receiver
        dtype, room = inputs[0].dtype, max(_SMALL_EXCHANGE // self._size // 16, 1) * 16
        small = torch.zeros(self._size, room, dtype=torch.uint8, device="cpu")

        def first_row() -> Tensor:
            row = torch.zeros(room + 8 * (self._size + 1), dtype=torch.uint8, device="cpu")
            row[room:] = raw(torch.tensor([*lengths(inputs), dtype.itemsize], device="cpu"))
            if (size := sum(lengths(inputs)) * dtype.itemsize) <= room:
                row[:size] = raw(flatten(inputs))
            return row

        def first_values(*rows: Tensor) -> list[Tensor]:
            numbers = torch.stack([row[room:] for row in rows]).view(torch.int64)
            if (numbers[:, -1] != dtype.itemsize).any():
                raise BraidError(f"all_to_all needs one dtype at all ranks, and this one has {dtype}")
            return [numbers[:, :-1], torch.stack([row[:room] for row in rows])]

        def are_small() -> bool:
            return int(table.sum(1).max()) * dtype.itemsize <= room

        def padded_row() -> Tensor:
            row = flatten(inputs)
            return torch.cat([row, row.new_zeros(int(table.sum(1).max()) - row.numel())])

        def own_parts(*rows: Tensor) -> list[Tensor]:
            starts, counts = table[:, : self._rank].sum(1).tolist(), table[:, self._rank].tolist()
            return [row[start : start + count] for row, start, count in zip(rows, starts, counts)]

        def checked(*parts: Tensor) -> Sequence[Tensor]:
            if lengths(parts) != lengths(outputs):
                raise BraidError(f"all_to_all brings {lengths(parts)} elements, not {lengths(outputs)}: size the outputs to match")
            return parts

        if self._pairwise:
            exchange = self._pairwise.all_to_all(inputs, table)
        else:
            exchange = self._rows([*inputs, table], padded_row).then("cut", [], own_parts)
        rest = replace(
            exchange,
            prepare=lambda site: [None] * len(site.mine) if are_small() else exchange.prepare(site),
            finish=lambda site, arrived: own_parts(*small.view(dtype)) if are_small() else exchange.finish(site, arrived),
        )
        first = self._rows(inputs, first_row).then("sizes", [table, small], first_values)
        return [replace(first, foretells=True), rest.then("to each", outputs, checked)]

    def split(self, tensor: Tensor, sizes: Sequence[int]) -> Sequence[Tensor]:
        """A tensor's parts for all_to_all_single: so many rows each, or else equally many."""
        sizes = list(sizes) or [len(tensor) // self._size] * self._size
        if len(sizes) != self._size or sum(sizes) != len(tensor):
            raise ValueError(f"all_to_all_single needs {self._size} split sizes that add up to {len(tensor)}, not {sizes}")
        return tensor.detach().split(sizes)

    def _scattering(self, output: Tensor, op: Reduction) -> Pairwise | None:
        """An all-reduce sends twice the bytes of a reduce-scatter, but no padding."""
        return self._pairwise if self._pairwise and self._pairwise.padding < 2 and not _averages_integers(output, op) else None

    def _place(self, root: int) -> tuple[int, int]:
        if not 0 <= root < self._size:
            raise ValueError(f"the root must be a rank from 0 to {self._size - 1}, not {root}")
        return self._places[root]

    def _own_part(self, whole: Tensor) -> list[Tensor]:
        return [whole.view(self._size, whole.numel() // self._size)[self._rank]]

    def _rows_at(self, tensor: Tensor, root: int) -> Collective:
        """Yields a row from each rank, at the root at least."""
        return self._pairwise.gather(tensor, root) if self._pairwise else self._rows([tensor])

    def _rows(self, inputs: Sequence[Tensor], row: Any = None) -> Collective:
        """Yields a row from each rank."""
        gathered = _collectives.all_gather(inputs, self._sites, row)
        return gathered.then("by rank", [], lambda rows: [rows[rank, site] for site, rank in self._places])
