"""The parameters of a DDP model that a rank's own forward pass writes to, and that PyTorch therefore lets differ.

They are frozen ones that the model uses as it would buffers, and the rows that an embedding's max_norm has scaled down.
A rank leaves out only what it has seen its own passes write.
"""

from __future__ import annotations

import itertools
from typing import Iterable

import torch

from .. import _compat
from .._data._collectives import flatten
from .._data._staging import raw
from ._guard import Loose, digest, row_digests

Tensor = torch.Tensor

_ALWAYS_READ = 32 << 20  # bytes of the smallest frozen parameters. A codebook fits, and a pretrained model would slow every pass


class Written:
    """Call before_forward() and after_forward() around every forward pass. Parameters are known by their ids."""

    def __init__(self, model: torch.nn.Module) -> None:
        self.embeddings = renormed_in(model)
        self._rows: dict[int, Tensor] = {}  # which of an embedding's have been at its max_norm
        self._frozen: set[int] = set()
        self._before: list[tuple[Tensor, tuple[int, int], int | None]] = []
        self._small: list[Tensor] = []
        self._copy = torch.empty(0, device="cpu")  # of those
        self._views: dict[tuple[int, int], Tensor] = {}  # of their bytes, by address and size

    def before_forward(self, parameters: Iterable[Tensor], thorough: bool) -> None:
        """A write through .data shows only in the values, which are all read only if ``thorough``."""
        frozen = [p for p in parameters if not p.requires_grad and id(p) not in self._frozen and id(p) not in self.embeddings]
        self._before = [(parameter, _stamp(parameter), digest(parameter) if thorough else None) for parameter in frozen]
        plain = sorted((p for p in frozen if type(p) is torch.nn.Parameter and p.layout == torch.strided and p.numel()), key=lambda p: p.nbytes)
        totals = itertools.accumulate(parameter.nbytes for parameter in plain)
        self._small = [parameter for parameter, total in zip(plain, totals) if total <= _ALWAYS_READ]
        if self._small:
            self._copy = self._bytes_of(self._small)

    @torch.no_grad()
    def after_forward(self) -> None:
        for parameter, stamp, number in self._before:
            if stamp != _stamp(parameter) or (number is not None and number != digest(parameter)):
                self._frozen.add(id(parameter))
        self._before, small, self._small = [], self._small, []
        if small and not torch.equal(self._copy.view(torch.int64), self._bytes_of(small).view(torch.int64)):
            sizes = [parameter.nbytes for parameter in small]
            is_whole = len(self._copy) == sum(sizes) + -sum(sizes) % 8  # or one has been replaced, as its stamp shows
            parts = self._copy[: sum(sizes)].split(sizes) if is_whole else []
            self._frozen |= {id(p) for p, part in zip(small, parts) if not torch.equal(part, raw(flatten([p])).to(part.device))}
        for key, embedding in self.embeddings.items():  # a row stays at that norm until it is trained
            norms = torch.linalg.vector_norm(embedding.weight, embedding.norm_type, dim=1)
            at_limit = (norms - embedding.max_norm).abs() <= embedding.max_norm * max(1e-3, 4 * torch.finfo(norms.dtype).eps)
            self._rows[key] = at_limit | self._rows.get(key, False)

    def _bytes_of(self, parameters: list[Tensor]) -> Tensor:
        """End to end, and padded to whole words, which are compared much faster. Making the views takes longer than reading them."""
        device, rows, views = parameters[0].device, [], {}
        for parameter in parameters:
            key = parameter.data_ptr(), parameter.nbytes
            row = self._views.get(key)
            if row is None or (row.data_ptr(), row.device) != (key[0], device):  # as after its storage has been resized
                row = raw(flatten([parameter])).to(device)
            rows.append(row)
            if row.data_ptr() == key[0]:  # it is no copy
                views[key] = row
        self._views = views
        return torch.cat([*rows, rows[0].new_zeros(-sum(each.nbytes for each in parameters) % 8)])

    def to_compare(self, parameter: Tensor) -> Loose:
        """It has the same form whether or not this rank has frozen the parameter."""
        if id(parameter) in self.embeddings:
            digests = row_digests(parameter)
            return Loose(digests.masked_fill(self._rows[id(parameter)], Loose.LEFT_OUT) if id(parameter) in self._rows else digests)
        is_left_out = id(parameter) in self._frozen and not parameter.requires_grad
        return Loose(torch.tensor([Loose.LEFT_OUT if is_left_out else digest(parameter)], device="cpu"), parameter.requires_grad)


def renormed_in(model: torch.nn.Module) -> dict[int, torch.nn.Module]:
    """Its embeddings that have a max_norm, by the id of their weight."""
    kinds = torch.nn.Embedding, torch.nn.EmbeddingBag
    return {id(module.weight): module for module in model.modules() if isinstance(module, kinds) and module.max_norm is not None}


def _stamp(parameter: Tensor) -> tuple[int, int]:
    return 0 if parameter.is_inference() else _compat.autograd.version_of(parameter), parameter.data_ptr()
