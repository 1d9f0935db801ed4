"""torch.distributed's calls, made of the four collectives that Braid has."""

from __future__ import annotations

from dataclasses import replace
from typing import Any, Sequence

import torch
from torch.distributed import ReduceOp

from .._arrays import Reduction
from ..errors import BraidError
from . import _collectives
from ._collectives import Collective, flatten, lengths

Tensor = torch.Tensor

_REDUCTIONS: list[tuple[Any, Reduction]] = [
    (ReduceOp.SUM, "sum"),
    (ReduceOp.AVG, "avg"),
    (ReduceOp.PRODUCT, "product"),
    (ReduceOp.MIN, "min"),
    (ReduceOp.MAX, "max"),
    (ReduceOp.BAND, "and"),
    (ReduceOp.BOR, "or"),
    (ReduceOp.BXOR, "xor"),
]


def reduction_in(opts: Any) -> Reduction:
    """The reduction that a call's options, or a bare ReduceOp, ask for."""
    op = getattr(opts, "reduceOp", ReduceOp.SUM if opts is None else opts)
    for known, name in _REDUCTIONS:
        if op == known:
            return name
    raise TypeError(f"the braid backend cannot reduce with {getattr(op, 'op', op)}: multiply first, and use SUM")


def _check_parts(call: str, parts: Sequence[Tensor], count: int, like: Tensor) -> None:
    if len(parts) != count or any(part.numel() != like.numel() or part.dtype != like.dtype for part in parts):
        raise ValueError(f"{call} needs {count} tensors, each with {like.numel()} elements of {like.dtype}")


def _check_whole(call: str, whole: Tensor, count: int, like: Tensor) -> None:
    if whole.numel() != count * like.numel() or whole.dtype != like.dtype:
        raise ValueError(f"{call} needs a tensor with {count} x {like.numel()} elements of {like.dtype}")


def _check_alike(call: str, tensors: Sequence[Tensor]) -> None:
    if len({(tensor.dtype, tensor.device) for tensor in tensors}) != 1:
        raise ValueError(f"{call} needs at least one tensor, and all of one dtype on one device")


class Calls:
    """Makes each call's collective, at one rank. ``places`` holds each rank's site number and its rank there."""

    def __init__(self, rank: int, places: list[tuple[int, int]]) -> None:
        self._rank, self._size, self._places = rank, len(places), places
        self._sites = len({site for site, _ in places})

    def all_reduce(self, tensors: Sequence[Tensor], op: Reduction) -> Collective:
        _check_alike("all_reduce", tensors)
        return _collectives.all_reduce(tensors, op)

    def reduce(self, tensor: Tensor, op: Reduction, root: int) -> Collective:
        self._place(root)
        outputs = [tensor] if root == self._rank else []
        return self.all_reduce([tensor], op).then(f"to {root}", outputs, lambda total: [total] * len(outputs))

    def reduce_scatter(self, output: Tensor, inputs: Sequence[Tensor], op: Reduction) -> Collective:
        _check_parts("reduce_scatter", inputs, self._size, output)
        return self.all_reduce(inputs, op).then("scattered", [output], lambda *totals: [totals[self._rank]])

    def reduce_scatter_single(self, output: Tensor, whole: Tensor, op: Reduction) -> Collective:
        _check_whole("reduce_scatter", whole, self._size, output)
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
        whole = _collectives.broadcast(inputs, output, self._size * output.numel(), *self._place(root))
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
        return self._rows([tensor]).then(f"to {root}", outputs, lambda *rows: rows[: len(outputs)])

    def gather_single(self, output: Tensor, tensor: Tensor, root: int) -> Collective:
        self._place(root)
        outputs = [output] if root == self._rank else []
        if outputs:
            _check_whole("gather", output, self._size, tensor)
        return self._rows([tensor]).then(f"to {root}", outputs, lambda *rows: [torch.cat(rows)] * len(outputs))

    def all_to_all(self, outputs: Sequence[Tensor], inputs: Sequence[Tensor]) -> list[Collective]:
        """Two collectives. No rank knows how much the others send each other, so the first tells them."""
        if len(outputs) != self._size or len(inputs) != self._size:
            raise ValueError(f"all_to_all needs {self._size} inputs and as many outputs, one for each rank")
        _check_alike("all_to_all", [*outputs, *inputs])
        table = torch.zeros(self._size, self._size, dtype=torch.int64, device="cpu")  # by sender, then receiver

        def padded_row() -> Tensor:
            row = flatten(inputs)
            return torch.cat([row, row.new_zeros(int(table.sum(1).max()) - row.numel())])

        def own_parts(*rows: Tensor) -> list[Tensor]:
            starts, counts = table[:, : self._rank].sum(1).tolist(), table[:, self._rank].tolist()
            if counts != lengths(outputs):
                raise BraidError(f"all_to_all brings {counts} elements, not {lengths(outputs)}: size the outputs to match")
            return [row[start : start + count] for row, start, count in zip(rows, starts, counts)]

        return [
            self.all_gather_single(table, torch.tensor(lengths(inputs), device="cpu")),
            self._rows([*inputs, table], padded_row).then("to each", outputs, own_parts),
        ]

    def split(self, tensor: Tensor, sizes: Sequence[int]) -> Sequence[Tensor]:
        """A tensor's parts for all_to_all_single: so many rows each, or else equally many."""
        sizes = list(sizes) or [len(tensor) // self._size] * self._size
        if len(sizes) != self._size or sum(sizes) != len(tensor):
            raise ValueError(f"all_to_all_single needs {self._size} split sizes that add up to {len(tensor)}, not {sizes}")
        return tensor.detach().split(sizes)

    def _place(self, root: int) -> tuple[int, int]:
        if not 0 <= root < self._size:
            raise ValueError(f"the root must be a rank from 0 to {self._size - 1}, not {root}")
        return self._places[root]

    def _own_part(self, whole: Tensor) -> list[Tensor]:
        return [whole.view(self._size, whole.numel() // self._size)[self._rank]]

    def _rows(self, inputs: Sequence[Tensor], row: Any = None) -> Collective:
        """Yields a row from each rank."""
        gathered = _collectives.all_gather(inputs, self._sites, row)
        return gathered.then("by rank", [], lambda rows: [rows[rank, site] for site, rank in self._places])
